# Memory that is ready for sums

A profile of 0.5.0 showed workers spending 127 core-seconds of a first Kestrel scan on fresh pages, mostly the 47 GB of sums, and 12 to 18 of a second.
In a virtual machine the host must often supply those pages too. So a worker now touches 500 MB a core when it starts, and lets the system take that back while it is idle.

| Option | |
|---|---|
| Touch one of the mappings that sums already use again | Each is resized to its next user, so the first small task or calibration would give the pages away |
| One mapping for the whole budget | A gap between two tasks could push a worker over a limit on its address space |
| **A reserve of its own, shared out first-fit, with the old mappings for what does not fit** | It takes at most a tenth of a worker's limit. `up` has none, since its workers share a machine |

**This moves the cost out of the scan, and does not remove it.** Making 1 GB ready took 1.09, 0.74 and 0.19 CPU-seconds in three tries. Where the host still
held the pages, it gained nothing: a first chunk of 32 rows took 0.29 s without the reserve and 0.31 s with it. It matters on machines that have just started, and to
a cold scan, whose sums are first touched after its last frame. Those were not measured by themselves.

At first a worker made the reserve ready before its first report. For 24 cores on a crowded machine that took 8.7 s, for which a restarted
worker was absent and scans were refused. It now reports first. A task that comes meanwhile gets a mapping of its own.

Finishing a slice takes its buffers from the heap that workers keep. Of its time, rounding fell from 4.5 ms to about 3 with AVX2.
