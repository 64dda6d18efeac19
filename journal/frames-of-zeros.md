# Frames of zeros

A streamed scan with one projection of zeros differed from `reconstruct` of a file of the same frames, by 7e-5 of the RMS
before rounding. The reader dropped the frame and weighted the others anew. The engine left it out as `fill`, and gave its
weight to its neighbours. Flats of zeros could differ too, in the search for the centre, and a dropped frame shifted the
numbers that `--skip-projections` counts.

The first guess was to let the reader pass the zeros on to the engine. The table has the error of a rod of 128 columns,
against its truth, where a clean half turn has 0.029 and a clean turn 0.020.

| Zeros | Skipped | Left to the engine |
|---|---|---|
| One of 180 | 0.029 | 0.029 |
| 20 in the middle of a half turn | 0.204 | 0.115 |
| The last 20 of a turn of 360 | 0.021 | 0.061 |
| The last 40% of that turn | 0.027 | 0.229 |
| The last 40% of 180 golden angles | 0.035 | 0.121 |
| The last 40 of 180 interlaced angles | 0.033 | 0.250 |

A running sum cannot give more weight to projections that it has already added and let go, so an aborted scan would have
become up to eight times worse. Only a wedge of under 25 degrees in a half turn gains, since the engine fills it.

| Option | Verdict |
|---|---|
| The reader passes zeros on | Same bytes, but see above |
| The reader skips only wide gaps | The bytes still differ for every aborted scan |
| The store marks blank frames in their records | Built and dropped. It changes what is stored, and misses the frames that are saved already |
| **The cluster skips them too, knowing them by their digest** | Chosen. No pixel is looked at, and nothing new is stored |

Each worker applies the rule to the very records that its slices name as their inputs, so no message can come too late. The
price is that a live scan's sums begin again after a run of zeros.

## Lone frames

One projection of zeros in 100 restarted a scan's sums 30 times. Holding each frame back until the next is known would keep the
bytes of a skip, but only for ascending angles without ring removal, and previews would lag. That was not built.
A lone one is now left to the engine, which the table shows to be as good. With 14 of 300, the slices differ by under 1% of their spread.
Its bytes now differ from those of an unwritten chunk or an incomplete re-run, but a file and a stream of the same frames still agree.
Scans of earlier engines keep their rule, so that their recipes stay true and lost slices are recomputed with the same frames skipped.
