# Getting the Kestrel scan's tail down on 108 machines

The first full-size run gave 24.1 s under `tier`, against a link floor of 23.7 s, and 4.8 s under `nodes`. So the design
needed no change. The work was in what that run and the later ones showed beside the tail. Each figure here is one run;
the current ones are in `docs/performance.md`, and [series-and-stragglers](series-and-stragglers.md) continues the story.

## Frames took 0.4 s to acknowledge

p99 was 0.85 s against a target of 0.5 s, although one raw stream carried a frame in 0.035 s.

| Guess | Test | Result |
|---|---|---|
| Idle connections restart slowly under BBR | The same run with CUBIC | The median store still took 0.32 s. Wrong |
| One stage is slow | Timing each stage in three stores | Receiving 110 ms, packing 40, copying 100, ledger 17: all but the ledger about four times too slow |
| Several frames are at one store at once | Reading the client | Right. Every sender took the stores in the same order, so eight consecutive frames went to one store |

With a random order for each sender, p50 fell from 0.35 to 0.13 s and p99 from 0.69 to 0.33 s. We had been about to
forward frames while they were still arriving, which would have been far more code.

## Shares by speed were worse than even shares

Rows were dealt in proportion to measured speed. With the Fourier engine a worker computes for 3% of the scan, so its speed
hardly matters, and the measurements are noisy. The largest worker held 2.0 GB. Dealing now evens out the time at which
each worker would finish returning. The largest holds 1.25 GB, and the `nodes` tail went from 4.8 to 3.6 s, together
with the change above.

## An awaited slice was slow to come

Under `nodes` two runs gave a first look of 2.8 s. The likely cause was that the reader fetched from a machine that was
busy taking other workers' copies. That slice must cross the link anyway, so it now goes straight to the tier: 0.7 s.

In the first series of ten scans the first look was usually under 1.2 s, but also 2.3, 2.9 and 4.5 s. A long wait is many
short requests, and orders made between two of them let the worker send other slices beside the awaited one. A row now
stays awaited for a second longer. That was not all of it: a later run still gave 3.1 s. A worker has two tasks, and when
the other one finishes first, three of its slices are already on their way. They now wait for a task that holds an awaited
row and is within two chunks of its end. Both causes were inferred from the code, and not seen in a trace.

## Heartbeats drowned in the link's queue

In that series healthy workers lost 31 leases. Each had up to 4 MB in flight on each of several connections, against a share
of 15 MB/s, and its heartbeats waited behind that. A longer lease would have slowed every real recovery. Instead,
connections behind the link get a 0.5 MB send buffer.

## A slow worker was never backed up

A worker that turned ten times slower 3 s before the end added 7.6 s under `nodes`. Its remaining computing was too small
to look late, and each slice that it did publish put off its due time. Workers are now also compared by their pace of
publishing, once the scan waits for little else.

## Going below the link's floor: not taken

Lossless packing is near its limit. The bytes of a noisy slice have an entropy of 0.644 of its size, taken one byte plane
at a time. Bitshuffle with LZ4 reaches 0.685 in 22 ms, and shuffle with zstd 0.680 in 52 ms, so we use the first.

The only other way to a shorter `tier` tail is for the engine to produce fewer bits. For one noisy slice:

| Mantissa bits kept | Packed share | Link floor, s | RMS change, relative |
|---|---|---|---|
| 23, all | 0.686 | 23.6 | 0 |
| 15 | 0.484 | 16.6 | 6.5e-6 |
| 12 | 0.409 | 14.0 | 5.2e-5 |
| 10 | 0.358 | 12.3 | 2.1e-4 |

Fifteen bits would change a slice by far less than the engine's own error, and save 7 s. But users asked for float32
slices, and any other system would gain the same. It would be a setting of the scan, if anyone wants it.

Sending the running sum during the scan, and only a difference at the end, was rejected on paper: the last tenth of the angles
still carries a third of the noise, which saves under two bits of 28.
