# Watching a folder, and the feed of events

## What has been sent

`watch` must survive a kill with no scan lost or doubled. Detectors also reuse names, and people mend files.

| Option | Verdict |
|---|---|
| A list of finished files beside the scans | Not built. The folder is often read-only, and a kill between the cluster's answer and the list's update needs the next option anyway |
| The cluster as the only record, with a name that follows from the file's | Chosen. A file that differs from its scan takes the next name |
| Telling that by the first and the last frame of each kind | Built first, since noise makes every scan's frames its own. It was wrong: a file with one mended frame was called complete, with the old slices. It reads 0.05 GB of a Kestrel file, and covers 0.2% of the frames |
| **By every frame's digest** | Chosen. The link to a frame names its digest, so no pixel travels. It reads all 25 GB, and hashes for 1.7 s (`python -m experiments.file_rules`). A note in the user's cache spares the reading while sizes and times stay the same, and losing it costs only time |

## One process an attempt

HDF5 serves one thread at a time, refuses to open a file both with and without locks, and can crash on a damaged one. So the watcher only lists and stats, and forks for each attempt.
An attempt that is too early ends at once, so files that cannot be followed hold no place.

`submit --follow` waits 60 s for a closed file that states no plan. Here 2 s of rest are enough if it reads as a scan that covers half a turn and lacks nothing. If that is too early, the slices are still right for the frames that they have, and the grown file is sent again.

## A hundred files

A trial wrote 80 closed files, 10 SWMR files and 10 folders of 66 small frames each, and one bad file. `watch` was killed five times meanwhile, on three busy cores.
The feed showed 100 scans accepted and complete, none twice, and each export had its scan's slices. It took 111 s.

Two folders waited for a needless minute. A list of angles counts as a plan only while it is ahead of the frames, and those folders were finished during the half second in which their rate is timed. A plan that has been seen now stays.

## Events

An event is written in the transaction that changes the scan's header, so no takeover can separate them. Each group's totals have its last `seq`, so a new leader reads nothing more.

Keeping each group's last events would grow with the number of groups. The cluster keeps its last 100,000 instead. Comparing `after` with the oldest of those would then alarm an idle group's reader who has missed nothing.
So each event names its group's previous one, and a reader has fallen behind only if that chain is broken.
