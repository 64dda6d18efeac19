# Acknowledgements in a series, a hidden straggler, and lost leases

*Later:* [one judge of slowness](scheduling.md#one-judge-of-slowness) replaced the separate tests here, and [rounding](kestrel-tail.md#going-below-the-links-floor) shortened every tail.

All figures are from the full-size scan on 64 two-core workers, one run each unless stated. The current ones are in
`docs/performance.md`. Stores and workers ran with timers round each stage, and logged the median and longest every 5 s.

## Acknowledgements took 0.6 to 1.2 s at p99

| Guess | Test | Result |
|---|---|---|
| The ledger read behind status requests | The time to commit a frame's record | 9 to 20 ms at the median, and long only when the store's own loop stood still. Wrong |
| Senders make the next frames on the cores that send | Their CPU, and p99 against the stores' own times | 0.3 of 4 cores while sending, and the stores alone took as long. Wrong, though that work now has the lowest priority |
| Erasing deleted scans, or scrubbing | Their timers against the slow intervals | Up to 0.19 s in a thread, and in 3 of about 140 slow intervals. Wrong |
| The stores' cores are full | `top` | 45% busy without TLS, and 65% with it while two scans overlap. Half of that is the machine's network and disk. Partly right |
| Fresh memory | Page faults against the event loop's delay | Up to 76,000 faults in 5 s, with delays of up to 0.2 s. Intervals with none stayed under 25 ms. Right |
| Not guessed: paths differ | The time to receive a frame | 30, 107, 166 or 380 ms, the same few values again and again. That is 280 to 22 MB/s, probably by the pair of machines |
| Not guessed: TLS handshakes | When the slow frames came, once TLS was on | Nearly all in a scan's first 5 s, when opening a connection took up to 0.27 s |

One in a hundred is 30 frames, or 0.3 s of the scan, so a single hiccup sets p99. Three changes followed:

- Stores tell glibc to keep freed memory. After the first two scans they fault in next to nothing.
- A peer that takes twice the usual time gets one turn in eight. Picking by lot with the same weights was tried first, and
  spread 30 frames over three equal stores as unevenly as 5 to one of them. Favouring the quickest would fill their disks first.
- Nodes greet every store before a scan needs it, and a sender does so with its first frame.

| p99, s | One scan | A series, by scan |
|---|---|---|
| Before, no TLS, 32 stores | 0.34 | 0.45 to 0.65 |
| The first two changes, TLS, 32 stores | 0.53 to 0.69 in five runs | 0.49 to 0.80 |
| All three, TLS, 32 stores | 0.40 to 0.42 in three runs | 0.58 to 0.64 in six scans of a backlog |
| All three, TLS, 48 stores | | 0.41 to 0.53 |

The first two changes were never measured alone, since TLS arrived with them. While scans overlap, a store moves
about 170 MB/s through TLS and two synced writes, so the rest is a matter of the tier's size. Forwarding a frame while it
still arrives would save perhaps a third of each acknowledgement, and was again left out for the code that it needs.

## A worker's speed sank from scan to scan

Nobody was looking for this. In the sixth scan of a series the shares became uneven. By the tenth they ran from 16 to 120
rows, the largest worker held 4.4 GB, and the tail had reached 26.8 s. Only steps of 20 ms or more updated a worker's speed,
to keep overheads out. A live scan's steps take 4 ms, so only the unlucky ones counted, and a worker that is never idle
never calibrates. A step now also counts by its size. All ten scans then had 32 rows on every worker.

## A slow worker under `tier` was not backed up

The earlier guess was that the link slows the others too, and that was half of it. The timeline showed that the slowed
worker began returning 3 s late, because it had to catch up on computing. After that it took 0.85 s a slice, against the
0.72 s to which the link held everyone. So it was never 2.5 times slower, and had nine slices left when the rest were done.

| Option | Tail, s |
|---|---|
| As it was | 26.8, and 27.8 on other machines |
| Compare with the pace that the others could keep now that most have left the link. Chosen | 24.5 |
| Back up early, by each worker's forecast end | Not built. A backup makes its taker late by the same forecast, so backups would breed |

## Healthy workers lost leases

A worker's reports usually took 0.29 s, and now and then 0.55, 1.0 or 2.05 s. Those are TCP's doubling waits: the full link
drops packets, and four losses running outlast a lease. Smaller send buffers had only made that rarer. A report that is
0.35 s overdue is now also sent on a second connection, and later on a third. Ten scans had lost 8 leases; the next ten
lost none. A longer lease would have slowed every real recovery.

## The first look with a paused coordinator

It took 5.6 s. The new leader did not know the awaited row until the reader asked again, so the worker filled its share of
the link with other slices first. Workers now remember awaited rows across a change of leader: 3.0 s, of which the takeover is about half.

## Four beamlines did their work twice

The first run of four unlike beamlines, on 64 one-core workers with 4 MB/s of the link each, repeated 78% of its updates.
The 368 backups overloaded the stores, and it took 104 s. One Kestrel scan at a time had never shown this.

- A lease's due time ignored the earlier scans' slices that its worker must return first.
- It also assumed the whole link, although other scans' workers were sharing it.
- Three slices of 11.6 MB need 9 s at that rate. A worker calls itself stuck after 4 s, and hedged after 4.3 s.

These were read from the code and mended together, so their parts are not known. The same run then repeated 3 to 7% and took
73 to 74 s, about what the link allows. With so thin a share, healthy workers still lost up to 9 leases a run.
Four times the rows on 256 workers took 80 and 82 s, and lost 39 and 55 leases. What the extra 7 s were spent on was not traced.

## A longer backlog did not lower the lost share

Eight scans lost 3.2%, of which the last task's return was more than half. Twelve should have diluted that to about 2.6%, and
lost 3.5%. The workers were computing for 98.2% of the time in both, and their capped rate fell from 9.86 to 9.82 GUPS. The
later commit also made 57 backups where the earlier made 9. Why the idle share did not shrink was not found.

## Cores waited for the event loop

Between two steps of computing, the event loop had to wake, note the result and hand over the next chunk. On two busy cores
that took several milliseconds, twice a second. The next chunk now waits in the computing thread's own queue. Steps are half
as long, so a more urgent job waits no longer than before.

Two workers on two cores each, with their 32 rows of four Kestrel scans 31 s apart, at 10 GUPS. Old and new ran at the same
time on other cores of a busy machine, and swapped cores between runs. Ideally they take 161.1 s, and 5.9 s for the last return.

| | Seconds |
|---|---|
| One chunk at a time | 170.1, 170.3, 169.1 |
| One more queued. Chosen | 168.6, 169.2, 168.6 |

A first try, with three scans 39 s apart, showed no gain. No task can end before its scan's last frame, and the link then
needs 24 s, so a backlog that short is bound by the link. Letting the cap make up for late wake-ups would also lower the
figure. That was left alone, since it would hide real delays.

At full size the lost share went from 3.5% to 3.3%, one run each, so the target of 3% is still missed. A second run was
stopped after a minute, since it could not have changed that. Earlier, eight scans on four-core workers without TLS lost
2.8%. One more run back then was refused its third scan for lack of disk, after requests had gone unanswered for seconds
while machines were joining the network.
