# Where slices are saved first

*Later:* [rounding](kestrel-tail.md#going-below-the-links-floor) cut the time on the link to under two fifths. These figures are for unrounded slices.

## Problem

No slice exists before the last frame, and the packed slices need 24.8 s of the link. That is nearly the whole tail
under `tier`. `nodes` saves both copies beside the workers and moves them to the tier afterwards. But a tail is worth
only what a reader can then do, and the bytes must still cross the link. A link may also share its rate between both directions.

## Scaled runs

`python -m experiments.scaled placements --repeats 3 --jobs 4`, at commit 081d5c8, on a 32-core AMD EPYC virtual machine
with other work on it (load average 35 to 69). The runs are [scaled](../experiments/README.md#scaled-runs), times are
full-size, and computing costs each worker 2 s. **The data is in RAM, so these tails leave out the disk syncs that bound
`nodes`.** Figures are seconds, as the median of three runs with their range. Every slice matched the reference.

| Case | Measure | `tier` | `nodes` |
|---|---|---|---|
| One scan | Tail | 25.2 (25.1 to 25.3) | 2.0 (1.5 to 2.0) |
| One scan, and a reader takes every slice | Tail | 25.4 (25.0 to 25.4) | 1.9 (1.6 to 2.2) |
| | The reader has the whole volume | 26.0 (25.9 to 26.7) | 56.4 (56.1 to 56.6) |
| The same, on a shared link | Tail | 25.5 (25.4 to 25.7) | 2.0 (1.5 to 2.2) |
| | The reader has the whole volume | 26.3 (26.0 to 26.6) | 57.0 (56.3 to 59.8) |
| Four scans, one every 35 s | Worst tail | 25.5 (25.5 to 25.7) | 1.9 (1.5 to 2.2) |
| | Worst first look | 3.0 (2.6 to 3.5) | 1.3 (1.2 to 1.5) |
| The same, on a shared link | Worst tail | 80.8 (74.1 to 90.8) | 2.5 (2.4 to 3.9) |
| | Worst first look | 40.0 (37.8 to 45.7) | 7.1 (7.0 to 7.2) |

**A reader of the whole volume waits twice as long under `nodes`.** Its slices cross the link unpacked, which takes
34.4 s, while the move to the tier sends them again, packed. Under `tier` they cross once, and are read as they land.
Holding back the move while someone reads could bring 56 s down to about 36, which was not built.

**A shared link costs one scan nothing,** since its frames come before its slices go. In a series each scan needs
18.5 + 24.8 s of every 35, so neither placement can keep up for ever. `nodes` lets the move fall behind and keeps its
tail, for as long as the workers' disks last. Under `tier` the tails of one run were 58, 81, 75 and 53 s. Serving scans
in order would give about 25, 33, 41 and 50; the likely cause of the rest is that later scans' fetches compete with an
earlier scan's returns. These scans asked for a deadline of an hour, and admission counts each direction by itself.

[The runs before 0.5.0](full-size-before-0.5.md) have the full-size tails, with synced disks. There the one reading process was slower than either
placement, so the whole volume, like the shared link, is compared only at the scale above.

## Choice

`tier` stays the default: it gives a reader the whole volume soonest, and needs neither disks on the workers nor a
network between them. `nodes` suits a beamline that looks at some slices and starts the next scan, or a shared link.
