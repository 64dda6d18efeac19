# Steps take their turn

A beamline's steps run in processes of their own, so the order in which a worker hands out chunks did not govern them. [What that cost](bugs/admission/steps-outside-the-queue.md) was up to a minute of another group's tail.

## The cores

| Option | Why not, or why |
|---|---|
| Give steps the lanes of plain jobs | One call that hangs holds up every scan for 20 s, and one chunk may be all of a job's slices |
| `nice`, or `SCHED_IDLE` | It cannot be undone without privileges, so later plain scans would starve an urgent one with steps. On a busy machine, sound steps would pass for hung |
| Only gate the start of each call | A call may take many seconds, and a trial 20 |
| **Pause the process** | Chosen. SIGSTOP needs no privilege, acts at once, and a paused call's patience stands still |

These were judged by reasoning, and only the last was built. An overdue call keeps its place but no longer counts against the cores, so a hang costs later work about a second.

Trials belong to no accepted scan. Behind all work they would wait for a whole backlog, and keep an urgent scan out. So each scan with a deadline lends them 1.2 s, of the 2 s that later work may cost it, and gets that back whenever it has caught up with its frames.
The price: while scans with deadlines fill every core, a step that takes long to import is not tried, and its scan gets 503.

A worker that joins tries an accepted scan's steps at that scan's place in the queue. The first version treated those like any trial, so after a restart an earlier scan waited for a whole later one, as a model showed from outside.

A step that is not installed is refused from the list of entry points, with no process. A group has two trials at a time, and they count in its usage.

## The memory

Processes are kept by their code, and serve any values, after showing the right result on the sample for those. One that remembers earlier values fails that check, and is not used for them.
Idle ones are ended beyond a bound, and what they take beyond their own share is missing from the memory that the worker reports for sums. At first that held for steps in use too, and a scan with two large ones then imported anew at nearly every call. A model found that from outside. So those keep a process for each core.
When no more processes fit, the last call in the line is killed and made again later, since making an earlier one wait would let hung calls of later scans hold it up.
A step's own appetite during a call cannot be bounded without failing sound steps.
