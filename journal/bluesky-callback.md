# The Bluesky callback's reader, and retakes

## Reading files

The callback's own reader [saved wrong pixels](bugs/bridges/bluesky-reads-other-pixels.md).

| Option | Why not |
|---|---|
| One lock around the old reader | It passes the scripts. But it fails again if the user's session has the file open, and it reads unwritten frames and missing virtual sources as zeros |
| The follower's readers, in one thread of the RunEngine's process | HDF5 shares an open file within a process, so a look is stale while a second Streamer or the user has it open. A simulated detector that writes from that process clashes with the reader's flags. A crash ends the plan |
| **The follower's readers, in a process for each run** | Chosen. A run's first frames wait for it to start, and pixels cross a pipe |

None was timed against the others.

## Retakes

A saved frame cannot be replaced, and nothing announces a rewind.

| Option | Why not |
|---|---|
| Keep the first attempt, and log | The scan completes with frames that the beamline has declared spoilt |
| Hold frames back until a checkpoint | Callbacks see no checkpoints, and a plan may have none |
| Cancel, and raise | The good retakes from events exist nowhere else |
| **Cancel, and go on in `NAME-take2`** | Chosen. Frames that still count are copied through the cluster, so none stays in memory. Each rewind costs one copy of the scan so far |

## Lost frames

A first step of 2 in the ids may be a loss, or a camera that counts in twos. So frames whose id is not the first one's plus their number wait for the run's end, and `places_of` then decides as it does for files.
Step scans ignore ids, since a camera may run between their points, and each event has its own frame and angle.
