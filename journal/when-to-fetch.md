# When workers fetch frames

*Later:* [rounding](kestrel-tail.md#going-below-the-links-floor) lowered the floor of these tails. The choice stands.

## Problem

Users report that CPUs are idle 40% of the time when workers fetch their rows after a scan has ended. The usual cure is
double-buffering. The design instead stages and computes during the scan, which takes long leases and running sums in
memory. Is that worth it, and at what cost of computing does the complaint arise?

## Measurement

`python -m experiments.scaled strategies --repeats 2 --jobs 2`, at commit 081d5c8, on a 32-core AMD EPYC virtual machine
with other work on it (load average 17 to 60). The runs are [scaled](../experiments/README.md#scaled-runs), and times
are full-size. Each figure is the mean of two runs, whose tails differ by 1.6 s at most. Every slice matched the reference.

The packed frames need 18.5 s of the link, and the packed slices 24.8 s. *Waiting* is the part of a worker's time
computing or waiting for a fetch that it spent waiting.

| Compute, s a worker | GUPS a worker | On demand: tail, s | waiting | Double-buffered: tail, s | waiting | During: tail, s |
|---|---|---|---|---|---|---|
| 2 | 201 | 34.3 | 85% | 34.5 | 84% | 25.4 |
| 8 | 50 | 35.5 | 59% | 34.6 | 53% | 25.5 |
| 13 | 31 | 34.6 | 31% | 34.5 | 27% | 25.5 |
| 20 | 20 | 37.4 | 16% | 35.9 | 2% | 25.8 |
| 30 | 13 | 44.3 | 17% | 38.8 | 1% | 26.0 |
| 40 | 10 | 53.9 | 13% | 48.9 | 1% | 25.4 |
| 60 | 6.7 | 73.7 | 9% | 68.7 | 0% | 38.3 |

The first look was 12 to 20 s on demand, 9 to 17 s double-buffered, and 1.6 to 3.5 s during the scan.

**On demand, CPUs wait for data 40% of the time when a scan costs each worker about 11 s, or 36 GUPS** (between the
second and third rows). With 16 workers, those rows gave 56% and 33%. If idle is taken to mean all of the tail that is
not computing, the last returns included, 40% falls at about 24 s, or 17 GUPS.

## Choice

Stage and compute during the scan. Its tail stays within 1.3 s of the link's floor up to a cost of 40 s. It beats the
better of the others by 9 s when computing is cheap, and by 30 s when it is dear.

## Wrong guesses

- *Fetching after the scan adds its whole link time to the tail.* That would give 43 s or more. With two tasks of 16 rows on
  each worker, the first task's slices go back while the second's frames come, so only half of the fetch shows.
- *On demand, a worker waits for all of the 18.5 s,* which would put 40% at a cost of 28 s. But workers fall out of step
  and use the link while others compute. They wait about 18.5 s less their computing, and 4 to 6 s however long that is.
- *Double-buffering cures the idling.* It does so only where computing outlasts the fetch. At the reported 40% the link
  is full already, and it gains under a second.

The first version of on-demand was not on demand. A worker fetched whenever its window had any room, so a fetch ran beside
every step that was shorter than a chunk. It now fetches only when a whole chunk fits, and all figures are from after that.
