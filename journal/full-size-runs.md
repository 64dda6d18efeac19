# The runs of 0.5.0 at full size

[Performance](../docs/performance.md) has the method and the results. Two sets of machines ran side by side, each behind a link
of its own. Three machines stopped answering between runs, and others took their places.

## Every `tier` run before the three that count

| Commit | Change | Tail, s | First look, s | p99, s | Core-seconds: workers, stores |
|---|---|---|---|---|---|
| 81b9eef | | 9.8 | 1.0 | 1.1 | 586, 554 |
| 81b9eef | Under a profiler | 10.3 | 1.4 | 1.6 | 657, 631 |
| 6ae9769 | | 10.1 | 1.4 | 1.0 | 600, 532 |
| 6ae9769 | The second set's first run, with 18% of updates repeated | 10.5 | 1.4 | 2.8 | 930, 754 |
| 6ae9769 | Chunks of 96 angles, not 32 | 10.1 | 1.3 | 1.6 | 669, 600 |
| 6ae9769 | Stores drop written pages from the file cache | 9.8 | 1.1 | 0.76 | 604, 454 |

## Where the CPU goes

By `perf`, half of a store's own time was the kernel's, and over half of that went to clearing fresh pages. A virtual machine
must first get those from its host. Python took a fifth, TLS a tenth, and packing and checksums 3%. In a worker, native code
took 44% and Python 26%.

Dropping the file cache after each sync lets the kernel reuse pages, and saved a fifth of the stores' CPU in its one run. It was not kept:
backlogs, re-runs and readers would then read from the disks that live frames need, and no run with slow disks was made.
Larger chunks were expected to help, since they mean fewer requests. They did not.

## Re-runs were cut into single rows

The first re-run took 44 s. With 64 workers, a worker's share of the link makes one slice take over half a second, so the unit of
sharing was one row, and a backlog was dealt one unit at a time. That made six million bands of 2.6 kB. Scaled runs have too few workers to show it.

| Tasks of a backlog | Re-run, s |
|---|---|
| One row | 44.0 |
| As many as half a second of computing, which is four | 28.2 |
| **Eight wherever fetching is the limit, and fewer towards the end** | 27.2 |

The link would allow 17 s. What limits it now was not found.

## A lost worker's rows come slowly

A killed or paused worker's rows were dealt to 32 others within 3 s, and each needed only 8 MB. Together they fetched under
80 MB/s, in the direction that was idle, because their requests queue behind their own slices. Some then stayed silent for seconds after
the link had emptied. The tail of 0.4.0 was long enough to hide this.

Such a worker now returns nothing until it has fetched, as long as the others can fill the link. In one run each, the tail with a
paused worker fell from 18.1 to 12.0 s, and with a killed one from 13.9 to 11.6 s.

## Many polling clients can swamp a coordinator

Five series failed or were stopped. Each of the benchmark's 64 verifiers asked twice a second for each of ten scans. Those that
got no answer in 2 s went on to a standby, which opens a connection for each request that it passes on. The leader then spent most of its time in
TLS handshakes for connections that had been given up, 3,000 of them at once, and did not recover within minutes. Verifiers now ask for one scan at a time. The
coordinator's weakness remains.

The first guesses were a bad network path, a slow machine, and workers' abandoned lines. Another observer, larger machines and
keeping those lines each changed nothing.

## A backlog loses far more than it did

Six compute-bound scans lost 17%, where 0.4.0 lost 3.3% of twelve on quicker machines. Tails grew from 23 to 67 s, 220 leases were backed up, and
acknowledgements took up to 11 s at p99. In the series, too, acknowledgements were slow only while another scan was returning. Both ran
last, once each, and neither was looked into.

## A day of 42 periods

`python -m checker day --periods 42` ran once, at 14bacaa, on a quiet machine with eight cores. Its 1,260 scans broke only the rule that memory stays level.

| MB | Period 2 | Period 41 | Limit |
|---|---|---|---|
| The three stores | 120 to 121 | 144 to 145 | 142 to 143 |
| The standby coordinator, which grew from period 20 | 95 | 125 | 115 |
| The largest ledger member | 158 | 186 | 184 |

Stores kept the previews of ended scans until they filled 256 MB. They now drop them. That was expected to be the cause, but in a shorter
second run they grew as before, to 136 MB and more by period 14.
The causes were [found later](history.md#why-a-long-day-kept-growing).
