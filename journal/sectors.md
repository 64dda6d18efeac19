# Slices as sectors

## The problem

The Kestrel scan's slices take 8.5 s of the link as whole pixels, and [layers](layers.md) leave 2.8 s of that for the end. An *ordinary* scan has ring removal, closing flats and a centre that is still to be found.
Its workers could compute nothing until the last frame. Where a scan takes 64% of their time, the tail was 4.5 s for a plain scan and 23 s for an ordinary one.

The engine sums a slice's spectrum on a grid, and each projection touches only the cells along one ray. So with angles in order, most cells are finished long before the scan is.

## The stored form

A *sector* is some finished cells of one row's grid, rounded and coded. The engine cuts about ten, at projections that follow from the angles alone, and they shrink towards the end. Each cell is in one sector, so no byte crosses twice.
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

A Kestrel scan has 20,000 parts. The last three of each row have 20 to 200 kB, and all fall due within two seconds. So parts of several rows must share a request and a sync.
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
