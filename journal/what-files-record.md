# What files record about their frames

## The problem

A model wrote files as today's beamlines do, and compared the slices with the true sample. An error is the RMS difference over the sample's RMS, and a clean scan has 0.024.

| The file recorded | Error before | Now |
|---|---|---|
| Ids that show 24 of 360 frames lost, in areaDetector's default HDF5 layout or its TIFF tags | 0.10, or 0.17 with the advised flag | Under 0.05, and the gaps are listed |
| Darks of two exposures | 0.12 | 0.026 |
| Only darks of a tenth of the exposure | 0.14, silently | 0.14, with a warning that names both times |
| Three bad pixels in a row | 0.21 | 0.025 |
| An offset, and no darks | 0.15 | Under 0.05 |
| A mirrored orientation in TIFF | 0.57 | Under 0.05 |

The cause was one: each record was read by one format's class, or by none. Ids belonged to DXchange, and flips to NXtomo, with a second path for flats from another file.

## Where the records live

| Option | Result |
|---|---|
| More methods on each format's class | Not built. Five records in four classes, and again for flats and darks from other files |
| One value for each scan | Not built. A scan's frames come from several files, as with Bluesky's three, a virtual dataset or a folder |
| **One value for each frame** | Chosen. `Facts` travels with a frame through links, virtual datasets, picks and series |

`hdf5_facts.py` and `tiff_pages.py` fill it in, and `facts.py` applies it. If a master file and its source both record something, the master counts.
Flats and darks in the middle of a scan take up ids, even from another file, so those gaps are no loss.
A camera may also run unrecorded, between two files or the points of a step scan. Only a count tells that from a loss: a list's length, `--planned`, or a range such as `0 179.9`.

## What is sent, and what is a setting

A new field in the recipe would wait for a cluster version, and would need every engine to know it. None was needed. Projections keep their counts, unless a scan's parts are stored on different scales.

| Record | Weighed | Chosen |
|---|---|---|
| Mask | Marking the projections loses their counts for good. A mark in the flats counts as a gap only over at most a quarter of a row, and `--flat-value` has no flats | The darks get the type's maximum, so the pixel has no beam. That held with binning, a tilt, rings, float32 and no darks. Unmarked copies follow as skipped darks, so no count is lost. A setting with the pixels would be plainer, but a mask may have millions, and settings go to every worker |
| Darks of another exposure | Leaving them out would renumber the darks, and break `--skip-darks` in scripts | They are sent, and listed in `skip_darks`. The flats move to the projections' dark level, as with `--darks-of-flats` |
| Flats of another exposure | Scaling them up overflows the type, since that is why they were shorter | Not scaled, and named. With a factor of 4 the error is 0.026 |
| Offset and factor | Applying them makes every frame float32 | They cancel in a transmission. Without darks, the offset is the dark |

A model compared a cluster's bytes with those of `reconstruct` for a file with a mask and two exposures, its exported frames, a series with lost frames, a followed file whose ids lag, and `watch`.

**Cost.** Opening takes about 2 ms more for each HDF5 dataset: 2,000 of one frame each took 6.2 s of CPU in place of 2.2, in one run on busy cores. One stack of 100,000 frames took 2.2 s in place of 1.0, and 3,000 TIFFs 1.1 s as before.

**Wrong guesses.** A dataset behind a soft link to an external link has the link's name and the other file, so its records were sought in a place that did not exist.
Lists of ids were first told apart by identity. A stack that is read twice gives two equal lists, and its flats would have counted as lost frames.

## Sound files that this first broke

Twelve patterns of ids in eleven layouts and sets of flags, none with a lost frame, were read by this code and by the release before it.

| Sound input | At first | Now |
|---|---|---|
| A camera that ran between all steps, or between files, with an angle for each frame | Refused, though NXtomo's own angles said it all. `--follow` stopped at the first gap | Read, with a note |
| Ids that wrap, and rise by four or pass over flats | Refused as out of order | Read. Each run between two wraps is judged alone |
| One extra id, with a range for just the frames that came | The range was spread over one more place | Refused. A loss, with a range made from the number of files, looks the same |
| A mask with 1 for a good pixel | Empty slices | Named as unused |
| A lit dark among darks of two exposures | It moved every flat by its share | Darks off the median level by over half are left out of that move |
| Darks that were never written, and a mask | Marked, so the engine did not know them in the mask's rows | Left as zeros |
| `--turn` of a long file with a range | Refused, as one turn was counted | The file is counted |
| `--flats 2:4` with an `image_key` beside the stack | The ranges counted only the key's projections | The key is not looked for |
| Flats whose clock reaches the projections' minute, or `flat_1` beside `s1` | Refused as several scans | Read |

An older fault turned up too. A reference cycle kept linked files open after a look at a growing scan, so HDF5 showed none of their new frames until Python next collected garbage.

Sending the darks twice, plain and marked, would keep their counts at bad pixels. It was not built: it halves the limit of darks, and a re-run's own `--skip-darks` would mix the two.

## Guesses that went

| Guess | Harm | Now |
|---|---|---|
| Whose flats are these, by the words and numbers in names, and by their levels (183 lines) | [It took another scan's flats](bugs/engine/neighbours-flats-taken-again.md), [refused shared ones](bugs/admission/shared-flats-refused-beside-three-scans.md) and [stopped a resume](bugs/files/resume-depended-on-a-neighbour.md). 22 of 400 pairs of sets still passed as one | A folder with several scans needs `--flats`, `--darks` and `--angles` |
| Whether a first angle of 0 was written, by how far the sample moves in the first frames | It needed ten frames and a visible pattern, and otherwise believed an angle that was three steps off | A first step over 1.5 times the longest other one needs `--trust-angles`, unless ids explain it |
| Whether a list that says degrees is in radians, if it spans over 6.6 | It could refuse what the file plainly states | It is believed. The check of the frames still refuses angles that they contradict |

These were weighed and stay. Letting the frames choose a table's column or a counter's restart would save about 50 lines, but no flag could replace it, so users would have to edit files.
Radians without a unit are ordinary, and would all need a flag. The signs of a split stack only refuse, and without them 3 of 16 such files gave wrong slices.

## A range over a scan that stopped early

`0 179.25` ends one step short of half a turn, which says that 240 projections were meant. With 190 in the file it is now refused, by arithmetic alone. That also catches lost last frames, which leave no gap in the ids.
A range that does fit the count proves the stack whole, so areaDetector's numbered files no longer pass for the parts of one scan.
A rounded range such as `0 179.9` for 1,500 projections is refused too, and needs its true end or `--planned`.

`0 180` says no count, and that limit stays. Take n frames from 0 to 142 degrees of a sample that is round and on the axis. Its frames from 0 to 180 have the same distribution, and the files' other bytes are equal.
Only the sample's details can differ, and [any test of those fails as their contrast falls](limits-of-the-inputs.md). Asking for `--planned` with every range would refuse every ordinary stack.
