# Slices as sectors

## The problem

The Kestrel scan's slices take 8.5 s of the link as whole pixels, and [layers](layers.md) leave 2.8 s of that for the end. An *ordinary* scan has ring removal, closing flats and a centre that is still to be found.
Its workers could compute nothing until the last frame. Where a scan takes 64% of their time, the tail was 4.5 s for a plain scan and 23 s for an ordinary one.

The engine sums a slice's spectrum on a grid, and each projection touches only the cells along one ray. So with angles in order, most cells are finished long before the scan is.

## The stored form

A *sector* is some finished cells of one row's grid, rounded and coded. The engine cuts up to 17, at projections that follow from the angles alone, and they shrink towards the end. Each cell is in one sector, so no byte crosses twice.
A *closing* record ends the slice. It has the slice's width, the table that undoes the grid's window, the pixels' step, and any late corrections. The pixels are the inverse transform of all cells, rounded to that step.

- A blob of this form has the magic `SFC1`. Its blocks are sectors, and then the closing record. As with layers, their checksums are seeded with the row alone, so parts are joined by writing an index.
- A *part* is one or more consecutive blocks, and travels as a blob named `layers.ROW.DIGEST`. An early part's digest is that of its bytes, which begin with the digest of the part before it. The last part has the slice's digest.
- `blobs/forms.py` has one class for each form, and `blobs/parts.py` joins and splits parts of any form. Stores, readers and the coordinator use only the second.
- **The pixels are rounded to whole steps after decoding**, with the tolerance shared between the two roundings. So the very same slice can also be kept as whole pixels.
  How a slice is *computed* follows from its recipe and frames alone. How it *travels* is the worker's choice, and whatever goes wrong with parts only makes the slice go whole.
- A row that the quick way cannot do well enough takes the exact pass, and goes as pixels. Its early parts are then never used.

`in_sectors(settings)` in `model/sectors.py` says which scans are computed so. Such a scan needs only its darks and opening flats to begin. It needs its centre and its closing flats only for the last part.

## How parts travel

1. All rows of a task finish a sector at the same projection. The worker sends the parts to a row's two stores in order, one at a time for each row, within the scan's early window and at the lowest priority.
   Parts that have queued up go as one. The worker keeps every sector until the slice is published, since it needs them for the pixels.
2. The bytes leave the worker once. The first store passes them to the second.
3. At the end the worker decodes the slice, which gives its digest, and sends the last part with whatever is still unsent. Each store appends it, writes the index, and syncs. From here on the commit rule is unchanged, and repair, audits and the archive see an ordinary slice.
4. If whole pixels would be fewer bytes than what is unsent, the slice goes whole. So a scan that gets no early window takes no more disk than before.

A Kestrel scan has up to 37,000 parts. The last five of each row have 100 to 200 kB, and all fall due within two seconds. So parts of several rows must share a request and a sync.
The worker calls `Stores.put_parts` and `Stores.join_parts` with the parts of several rows that have the same two stores. Each part succeeds or fails by itself.

The coordinator gives a scan in sectors an early window from its first projection, and not only near its end. It counts such a scan as computing while it runs, even without its centre or closing flats.

## Syncing, and outlasting a restart

A store syncs each part as it comes, so the last sync has little left to write. It notes the draft's row, parts and length in the pack, and finds them again after a restart. Drafts stay outside the commit rule: no record names them, and a lost one costs only time.
They go once their slice is published, or their scan is over. A part that a draft already has is acknowledged again, so a repeat is harmless.

| Lost | What happens |
|---|---|
| One store, for a moment | It lacks some parts, and refuses later ones. The other store sends it those |
| One store, for good | The other sends the row's parts to a third. At the latest, it sends the joined slice at the end, as for layers |
| Both stores | The worker begins that row again with two others, or sends the slice whole |
| The leader | Parts go on. Workers tell the new leader which parts their rows have |

## How a successor resumes

Sectors are a function of the frames and the recipe, so a successor makes parts with the same digests. Its orders name the last saved part of each row, and the stores that have it. It sends only the parts after that one, and goes on in the same drafts.
If its own part has another digest, as under another version of zstd, it begins a new draft.

It still *reads* all of the row's frames. The screening of bad frames, the stripes, the flaws, the report and a late centre's low frequencies each carry state from the first projection on. Saving that state would take about 6 MB a row,
which is as much as the sectors, and about as much as the row's packed frames.

## How readers follow

`GET S/layers` lists the parts in the order in which the leader heard of them. A reader that follows the scan fetches them as they come, and keeps them in an `Assembly`. Layers are unpacked at once, and sectors wait packed.
Once the slice is published, the reader names its last part in `Slicefarm-Base`, gets the rest, decodes all of it once, and checks the digest. Any other reader gets the joined blob, or the `.npy` that the store decodes.

[parts.md](parts.md) has what was built of the last four sections.

## Choices in the engine

All figures are from a shared machine at a load of 50 to 100, on one core. Times are ms of CPU for a slice of the Kestrel scan, and differ by up to half between runs.

**Finished cells, and not independent sectors.** Summing each range of angles by itself repeats a strip of about 32 cells at every boundary. By calculation that adds a fifth at 2,048 columns and two thirds at 640, and a full turn doubles it all. It was not built.

**The step.** Most of a slice's energy is at the origin, which is finished last. So that energy is forecast from the rays' lowest samples by Parseval's theorem, and the noise from medians of a few lines.
The forecast RMS was 0.69 to 1.00 of the true one for nine samples, and 5.5 to 7.2 for a lone grain outside the circle. The cells get at most 0.62 of the tolerance, and the pixels get what is really left.
The final change was 0.97 to 0.99 of what is allowed, and the worst pixel 2.1 to 5.7 times that. Only samples like the grain need the eased promise. Sharing the tolerance makes whole pixels up to 3% larger.

**Flattening.** 17 taps leave the window flat to 3%, which is enough for rounding, and cost 9 ms. A late centre gets 57 taps, for 0.02% and 22 ms.

**The codec** gives each patch of 512 numbers a width, leaves their top four bits to zstd's Huffman coder, and packs the rest raw. Unlike a Rice coder it needs no `pext`, so one source serves all instruction sets.

**Closing flats and rings.** A formula in the decoder cannot be right for few angles, for bad frames, or along the scan's first and last ray. So it is only a predictor: the worker spreads the two late lines exactly, and codes the residual to a 90th of the noise.
With 390 angles of 640 columns, the closing part then has 180 kB in place of 41, and the error stays at 0.009 of the noise. That pass cost 63 ms after the last frame. For an even, dense scan it now covers only the patches near those rays and the origin, in 12 to 15 ms.
Finding the stripes takes 30 ms, of which all but 2 need no centre, and so run beside the search. `--gups` does not slow any of this, just as it does not slow the exact pass's extra passes.

## Results

`python -m benchmarks.sectors times --repeats 3` gave these, as the range of three runs in turn. The first run of sectors also builds their tables.

| ms for a slice | Adding | Closing | Reading | MB |
|---|---|---|---|---|
| Plain, whole pixels, 16 rows | 63 to 65 | 30 to 31 | 11 to 12 | 4.21 |
| Plain, sectors, 16 rows | 65 to 71 | 18 to 21 | 14 to 16 | 6.20 |
| Ordinary, whole pixels, 16 rows | 206 to 210 | 27 to 30 | 8 to 14 | 4.19 |
| Ordinary, sectors, 16 rows | 96 to 118 | 47 to 49 | 21 to 23 | 6.23 |
| Plain, one row: whole pixels; sectors | 127 to 141; 180 to 230 | 30 to 36; 20 to 34 | | |

Adding in sectors includes about 19 ms of flattening and coding. Spreading takes 26 ms, against 15 for its inner loop alone on that machine. Prefetching the windows' corners took it from 35 to 26, and prefetching lines took the 57 taps from 34 to 22.

On a scaled cluster, with 900 angles of 160 x 640 in 30 s, six capped workers and a link of 7.3 MB/s, all on four cores, two runs gave these tails. The second had [a better plan of the tasks](parts.md), and that entry has what limits each. The figures for 0.8.0 were not measured in turn with it.

| Seconds | 0.8.0 | Sectors | Target |
|---|---|---|---|
| Plain | 4.5 | 1.6, 1.7 | 2 |
| Ordinary | 23 | 3.1, 3.4 | 3 |
| With phase retrieval | 28 | 12.0, 8.9 | 6 |

## Their size

Sectors take 1.44 times the bytes of whole pixels, mostly since they also code the grid's corners and margin, which are 38% of its area. None of these was worth its price.

| Option | Gain | Price |
|---|---|---|
| Feeding each cell's error to its neighbours, to push it out of the circle. By calculation, with 4; 12; 24 neighbours in a patch | 1.5%; 2.8%; 3.9% | The last is nearly as much arithmetic as flattening along one axis |
| Giving the cells 0.8 of the tolerance, where they use 0.5 to 0.6. By calculation | 4 to 6% | Whole pixels grow as much, and a region of a wide sample would need the eased promise |
| A width for each 128 numbers, as at first | 0.3 to 0.6% | Patches could not be coded in any order |

A store could turn a published slice into pixels, with the same digest, and win back all of the disk. That was not built.

## Large slices

One row of 16,384 columns and 4,000 angles changed by 0.98 of its tolerance, and took 423 MB as sectors and 329 as pixels. Summing and closing it took 7 s, in a process of 3.3 GB. As an ordinary scan it was corrected late.
With 100,000 angles of 1,024 columns, the change was also 0.98. The ordinary scan had too little noise, and took the exact pass.

## Wrong guesses

- **Late rings seemed off by 0.12 of the noise when binned.** That was the exact pass's own error: the cells at the origin are so large that they swallow each small term of a correction. With sectors on, wide scans sum those terms apart, and the difference is 0.011.
  The late core had the same fault, until its small terms went first.
- **A late centre's error is mostly not the window's.** The ramp filter is exact only about the assumed centre, so a line's outermost columns wrap into the opposite rim. A tube's wall there gave 0.56 of the noise. Each row now estimates that from 32 pairs of lines.
- **Closing flats are not linear under phase retrieval.** A drift of 2% left 0.14 of the noise. The mean of what is missed now joins the steady line, and the rest is estimated. That estimate missed a plate that turned edge on between two watched views (0.047 against 0.028), so a view that stands out now counts many times.
  Basing the exact pass on the opening flats would end the difference, but only by making the reference worse, so it was not done.
- **Cutting at quantiles of the patches** left 18% of the bytes for the end of a scan from -30 degrees, at 640 columns. Cutting by time leaves 7 to 12%.

## What came next

Sectors became the default once [two breaches of the bound](bugs/engine/late-rings-decide-otherwise.md) were mended. [late-scans.md](late-scans.md) has how more scans came to compute while they run, and [engine-cpu.md](engine-cpu.md) what a slice costs now.
