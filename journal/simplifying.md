# What could go from the ways in and out, and what could not

## The problem

The package grew from 38,100 lines in 0.5.0 to 45,400 in 0.6.0. The commands, files, bridges, exports, web page, local cluster and client held 16,000 of them.
The aim was 3,500 fewer there, with no promise weaker and no file or program broken. **That was missed by far: about 370 went.**

## How we looked

| Way | Found |
|---|---|
| `vulture` | Nothing unused in these parts |
| A search for repeated runs of lines | The file flags of two commands, and the signature of `export_slices` |
| Line coverage by the tests of files, and the stories of both bridges | 92% or more of each module that reads files or sorts frames. What is not reached is mostly refusals, and no unreached rule was idle |
| Reading all of it | Logic that was written twice in different shapes, which no tool showed |

## What went

| Change | Lines |
|---|---|
| One decorator gives commands their shared flags, and one their client. Tokens are methods of the client. `reconstruct` writes other formats without posing as a cluster | 250 |
| One file lock, one private file, one reader of slabs, one task group, one base for HDF5 and `.npy`, and one way to make a blocking function | 120 |

Every command has the flags that it had, which a dump of them before and after showed. `reconstruct` gave the same pixels in all three formats.
For 96 slices of 1,024 pixels a side, on three busy cores and in turn, it took these seconds. The noise is larger than any difference.

| | 0.6.0 | Now |
|---|---|---|
| HDF5 | 4.9, 3.3, 3.9 | 3.3, 2.8, 3.5 |
| Zarr | 3.4, 5.5, 4.4 | 2.4, 4.0, 3.5 |
| TIFF | 3.7, 3.1, 3.9 | 3.1, 2.9, 3.6 |

## What stayed

None of these options was built. The savings are estimates from the lines that each would remove.

| Option | Would save | Why not |
|---|---|---|
| Trust `--no-live-view`, and drop the pvAccess bridge's search for a break in the rhythm | 90 | A user who is mistaken would get wrong final slices where the scan now stalls. [Without these rules, live view completed scans](bridges.md#options-for-an-ending-that-tomoscan-does-not-announce). Several stories in the tests would have had to go |
| Set aside every pvAccess scan whose first projection is lost, or whose ids restart | 250 | One lost frame would turn a scan into loose TIFF files, and tomoscan's fly scans select ids that may restart |
| Take angles without a unit as degrees if they span 45 to 400, and refuse the rest unless the frames tell | 25 | Golden angles in radians can span that much, and would be misread where the frames cannot tell. Several turns in degrees, which work today, would be refused |
| Take only one angle on each line | 180 | Tables, logs and lists with titles work today, and are what people have |
| Let an interrupted export start again | 120 | A Kestrel volume is 34 GB, and resuming is documented |
| Convert whole slabs, not bands | 40 | Bands bound the memory of wide slices, and [were measured to be faster](export.md#bands-in-place-of-whole-slices) |
| Relay the capped link with asyncio's streams | 150 | It must carry 1 GB/s beside the nodes that it serves, and queue by machine. See [the relay](link-relay.md) |

## Wrong guesses

- We expected dead code and duplicates to make up most of the growth. The size is in behaviour that the manual describes and the tests hold, so
  shrinking it further means choosing features to drop.
- Sharing the layout of HDF5 and `.npy` made HDF5 build its header before the file had its size. A disk that was too small then raised HDF5's
  error in place of ours. The test of a full disk caught it.
- A first test of the export's memory compared the peaks for 32 and 160 rows. For Zarr, one peak varies by 30 MB with how its eight threads overlap, and
  480 rows took no more than 160. So the test fixes the threads, and bounds each format's peak in slices.

## The roles' constants and loops in 0.9.0

The aim was fewer of both than in 0.8.0, in `coordinator/`, `store/`, `worker/`, `net/` and `ledger/`. **It is met for loops, and missed for constants.**

| | 0.8.0 | 0.9.0 |
|---|---|---|
| `while True` loops | 71 | 68 |
| Names in capitals at the top of a module | 799 | 968 |
| Those whose value has no string and no call. An earlier count of 0.8.0 gave 642 | 650 | 802 |
| Lines | 26,000 | 36,200 |

Of the 152 more, 63 are in the coordinator, 25 in the worker, 23 in the store, 21 in `net/` and 20 in the ledger.
`vulture`, and a search for names that are never read, found one dead constant and two loaders that only tests used. Those went. One rule of admission [was tried for deletion](bugs/admission/admission-misjudges-starved-stores.md#three-more-causes), and is still needed.
Writing numbers in place would lower the count and simplify nothing.

Every role gets its stores from `model/membership.py`. Only the configuration's own checks and `local/relay.py` read the file's list as well. An import contract keeps all shells but a term's loader from the catalog.
