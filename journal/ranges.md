# Records that cover ranges

## The problem

Each frame and each slice had a key of its own in the ledger. With tiny pixels, that set the cluster's ceiling. On 32 cores, eight senders that together offered
50,000 frames a second had 19,600 to 28,800 saved, while etcd used 13 to 15 cores. That is about 0.6 ms of CPU for each key.
A store let a new commit overtake one that took over 50 ms, so a slow ledger got more calls. The leader read all of a running scan's keys again every 1.5 s.

## Frames: how to share a key, and keep one winner for each slot

| Option | Outcome |
|---|---|
| A key for each batch, named after its first frame | An earlier trial gained 2.4 times. It is unsafe, since two batches that overlap but begin elsewhere do not exclude each other |
| Keys for aligned runs of 1, 2, 4 or more frames, which expect their ancestors and descendants to be absent | Not built. It has no false conflicts, but gains nothing for single frames that are dealt to the stores in turn, and both back ends would need conditions on ranges |
| Aligned blocks, with each store making its own compare-and-set | Built, as `apart` below. Consecutive frames reach different stores, so nearly every attempt fails. At 100 frames a second it was **worse than a key for each frame** |
| **Aligned blocks, with the ledger member merging all stores' additions** | Chosen. One compare-and-set serves all stores, and the back ends did not change |

Merging keeps the ledger's other rules. Each store still gets its own stamp, from the same write or a later one, so each can show that the ledger has lost that write.
A caller that the present generation has not served goes alone. A store can only add entries, so it cannot change a record even by mistake.

After timeouts, stores end up at different members, which then compete like the stores of the third option. So a block names the member that wrote it last.
A member that sees an earlier one change a block points its stores there. A block that it merely finds does not count, since its writer may be the member that has just died.

### Each choice by itself

These are four stores and three etcd members on four cores of a busy machine, with data in memory and frames of 2 x 16 pixels. Each variant ran three times, in turn.
A cell has the median cores of the whole ledger, and the worst of the three runs' acknowledgements at p99. `experiments/ranges.patch` has the switches.

| Variant | 100 single frames a second | 800 single frames | 6,000 in batches of 64 |
|---|---|---|---|
| As chosen: blocks of 64, merged, 10 ms between writes | 1.14; 131 ms | 1.04; 152 ms | 1.12; 313 ms |
| `apart`: a compare-and-set for each store | 1.88; 960 | 1.99; 1,069 | 1.41; 330 |
| `block1`: merged, but with a key for each frame | 1.13; 61 | 1.08; 207 | 2.91; 3,545 |
| `block256` | 1.21; 49 | 0.99; 140 | 1.12; 587 |
| `gather0`: no gap between writes | 1.58; 57 | 1.28; 147 | 1.40; 494 |
| `gather30` | 0.96; 104 | 0.90; 120 | 0.99; 458 |
| `many`: any number of commits under way for a store | 1.18; 74 | 1.11; 140 | 1.20; 274 |
| `relook`: the leader reads all blocks every time | 1.20; 75 | 1.04; 109 | 1.16; 964 |

So merging gains at every rate, gathering at usual rates, and blocks at high ones. A gap of 30 ms would save 0.15 cores more, but a frame can wait for two gaps, which leaves little of a target of 0.1 s.
The last two variants are within the noise here. They stay because they bound the work under overload and in long scans.

## Slices

The leader is their only writer, so a run needs no alignment: it is whatever one write publishes of a scan. It is named after one of its rows. Naming it after its place among the publications
was the first idea, but a ledger that is rescued from damage can lose a run, and a later run could then have replaced a sound one.

## On 32 cores

One quiet machine ran each version three times, in turn, with etcd, data in memory and every digest checked. Frames have 16 columns.

| | A key for each record | Blocks and runs |
|---|---|---|
| A rush of 240,000 frames at 50,000 a second onto 16 stores: saved in its first 6 s | 117,000 to 173,000 | All |
| The ledger's cores meanwhile | 13.9 to 15.6 | 1.8 to 2.5 |
| Until its eight scans were complete, s | 10; 13; over 24 | 9; 15; 16 |
| Scans of 20,000 frames, eight at a time: frames a second | 8,600 to 12,400 | 14,000 to 18,200 |
| Takeovers in those six runs | 4 | 5 |
| Scans of 2,048 rows, twelve at a time: slices a second | 5,450 to 5,940 | 9,500 to 9,800 |

The leader had become the limit, and over half its time went into audits. Four changes followed. An audit passes over the blobs that are in order with operations on sets, which saves most of the 43% that planning took.
Only one audit is planned at a time. A first manifest is packed once, and skips the ledger. Slices that were stored together are judged once, which took publishing from 18% of the leader's time to 9%.
Those shares are from profiles, and the four were timed only together, with the [cheaper reads](ledger-cost.md) of the ledger.

| | 0.8.0 | With all of that |
|---|---|---|
| The rush: until its eight scans were complete, s | 9; 13; 14 | 6; 6; 7 |
| The ledger's cores in its first 6 s | 14.0 to 15.0 | 1.3 to 1.7 |
| Scans of 20,000 frames: frames a second | 12,800 to 14,500 | 46,600 to 52,400 |
| The ledger's cores meanwhile; the leader's | 5.8 to 7.2; 0.4 to 0.5 | 1.4 to 1.7; 0.84 |
| Takeovers in those six runs | 1 | 0 |
| Scans of 2,048 rows: slices a second | 5,700 to 6,900 | 20,100 to 21,100 |

The aims were 60,000 frames a second with the ledger on one core, and 25,000 slices. Neither is reached yet, and the leader is still the limit.

## Wrong guesses

- I expected the ledger to be why leaders fell under a rush of frames. They went on falling once it was nearly idle. Eight large scans ended together, and their audits took the interpreter from the event loop until it missed its beat. Each successor began the same audits.
- A switch interval of 0.2 ms for the interpreter did not cure that, and the leader then burnt 1.4 cores on one interpreter. The audits had to become cheaper.
- The first audit wrote a whole scan's values into the ledger, only to delete them once the header named its manifest. It now names that manifest at once.

## The upgrade

Stores save frames while no coordinator leads, so they must not add to a block while an old key may hold the same slot. The value of a scan's `open` key tells the two formats apart.
The first leader folds each running or stalled scan's keys into blocks, and changes that value in the same write. Until then the scan's frames get 503. Ended scans need nothing,
since a key for one record is still read: repair uses such keys for copies that have moved.

## Admission

The ledger is now a resource of the forecast, at 60,000 frames' records a second. That is the leader's limit, since it spent 17 µs on each frame above, and 47 on each slice.
No run has reached it. The figure falls to what is really taken while the leader's own writes are slow.

## What this settles for series

A series is one scan, so nothing here needs a second form.

| Message | In a series |
|---|---|
| A commit | It is unchanged. A block's key has room for 2^32 blocks, and keys sort by time, so old ranges can move to manifests. An entry is opaque to the ledger, so a record can gain a measured angle |
| A result | Its `row` becomes the slice's number in the series, which is volume x rows + row. Runs, blobs' names and publications then need no change. Its `inputs` names that volume's frames, and the leader already judges results in batches with the same inputs |
| A task | It stays a range of rows, and stands for every volume. If one volume is too small for all workers, two more fields with defaults will deal the volumes in turn |

## Left to do

- The leader keeps a Python object for each record, and a byte for each frame that may come. A series needs them by block, and must let go of old blocks.
- The stores cost about 130 µs for each tiny frame, and the workers over 200 µs for each tiny slice.
- A rush that gets only a quarter of the cores that its stores claim still collapses. Sixteen stores on four shared cores saved about 4,000 frames a second in two runs of three, and leaders fell.
