# Ten gigabytes a second

## The question

One machine of 32 cores saves about 1 GB/s, so it cannot show what a facility's 10 GB/s meets: the network and disks of separate machines, and a ledger that they all share.
**Is 10 GB/s, of which 7.7 is one series, acknowledged without a growing backlog, with tails under 5 s, and through a lost rack?**

The smallest cluster that says anything about it is a quarter: the 32 stores, 8 senders and 64 workers of the Kestrel runs, with a quarter of each frame's rows.
The number of frames a second, and so the ledger's load, is then that of the whole. Bare sockets and disks are measured first. Four times the machines are worth trying only if the quarter keeps up.
