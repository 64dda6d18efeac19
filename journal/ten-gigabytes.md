# Ten gigabytes a second

## The question

One machine of 32 cores saves about 1 GB/s, so it cannot show what a facility's 10 GB/s meets: the network and disks of separate machines, and a ledger that they all share.
**Is 10 GB/s, of which 7.7 is one series, acknowledged without a growing backlog, with tails under 5 s, and through a lost rack?**

The smallest cluster that says anything about it is a quarter: the 32 stores, 8 senders and 64 workers of the Kestrel runs, with a quarter of each frame's rows.
The number of frames a second, and so the ledger's load, is then that of the whole. Bare sockets and disks are measured first. Four times the machines are worth trying only if the quarter keeps up.

## A quarter does not keep up

| Bare, in MB/s | In all | A machine: least; median |
|---|---|---|
| Senders to stores | 3,581 | 172; 459 |
| Workers to stores | 9,128 | 62; 147 |
| Stores to workers | 10,152 | 111; 352 |
| Synced files, on all 96 machines | 40,405 | 291; 424 |

The first try was refused, rightly: 32 disks of 8 GB have no room for 30 s of it. So it ran for 20 s, with 1.93 GB/s of series beside a scan of 0.58 GB/s. This is one run of 7c4e5f63, and every checked slice was right.

| | |
|---|---|
| The series' frames a second, of 1,865 | 1,509 |
| Acknowledgements at p99, s: the series; the scan | 4.4; 26, and growing |
| Tails, s: the volumes' median and worst; the scan | 21, 29; 23 |
| Core-seconds of a store; of its whole machine, tunnels included | 17; 50 |
| The leader's core-seconds, in 43 s | 34 |

The stores' machines were full, and two thirds of that went on the network's tunnels. It also showed faults of ours. The leader walked a whole window for each frame that was reported.
Each volume was cut over all 64 workers, and third copies were made while the stores were behind. Admission took both, since its probes do not see what tunnels cost.

## With those faults mended

The same quarter ran on 0cba8444, once as it is and once with the leader's rack killed half way. The observer's records of both runs were lost, so only the coordinators' logs remain, and it is not known whether the slices were right.
[The figures of 0.9.0](earlier-figures.md#towards-10-gbs-with-090) have their times. From its acceptance, the series was complete after 27 s in place of 36, and without a fault there was no backup in place of 132. With the lost rack there were 173.

The frames still took longer than their 20 s. So four times the machines were not tried: the next step is more cores for each store.
