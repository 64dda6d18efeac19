# Reading files

## Compressed frames in `reconstruct`

`reconstruct` sums a band of rows at a time, and a detector saves a frame as one compressed chunk. So each frame was
unpacked once for every band: 13 times for a scan of 500 x 256 x 2048, and 103 times for 2048 rows.
Medians of three for that scan in shuffled gzip, on 8 threads of a 32-core machine at a load of 21 to 32:

| Option | Wall | CPU |
|---|---|---|
| HDF5 unpacks for every band | 18.2 s | 28.4 s |
| Our threads unpack for every band | 6.6 s | 21.3 s |
| HDF5 unpacks once, into a scratch file | 6.5 s | 14.7 s |
| Our threads unpack once, into a scratch file (chosen) | 5.4 s | 14.5 s |
| Holding every row's sum, and reading once | Not built: 47 GB for 2048 rows | |
| Worker processes, which would serve every filter | Not built: the other usual filters cost at most a tenth more CPU than plain files in `reconstruct` | |

The second row stays as the way when the disk has no room. One earlier run of the chosen way took 23 s while the load
jumped from 9 to 46; it did not recur, and the cause is not known. The scratch file is beside the result, because that
disk must hold more than the frames anyway, while the temporary folder is often memory.

A first version unpacked only whole-row chunks in threads. The benchmark then showed h5py's automatic chunks, which span
many frames, as the worst gap: 10.9 s against 4 to 5 s for every other format. Any chunk shape now takes that path,
which reads 300 such frames in 1.0 s instead of 1.8. With LZW TIFFs it is still the slowest: the chunks are small.
That version also kept a cache for each dataset, which a virtual dataset of many files would have multiplied.

## The pin's 111 angles

The list is a log of the stage: ten lines at the first angle, 91 steps, ten at the last. The folder has one flat and one
dark, so the counts explain nothing. Taking the first 91 lines gives wrong angles without an error. Refusing is safe, but
the list has only one reading: with the repeats dropped, exactly 91 remain. That is the rule, and it holds only for an
exact match. The angles then equal those of the same scan in NXtomo.

## Columns, units and orders

Version 0.4.0 guessed these from the text and the names alone, in 660 lines, beside 175 that paired frames with angles.
It still took a log's counter for its angles, and read radians in steps of 111.25 degrees as degrees. Each fix had added
a rule, and no rule can work where the metadata really has two readings.

| Option | Result |
|---|---|
| More rules | Not built. Radians in steps of 67.123 degrees look exactly like degrees in steps of 1.17 |
| Refuse whatever has two readings | Not built. Every list without units has two, and that is the most ordinary file |
| Always take the reading that the frames support best | Built first. Of 216 scans in plain degrees, 3 were read as radians. All 3 were faulty anyway (a scale of 1.3, or a sample that changed), and as radians they passed for a time series, which only warns |
| A plain reading, which only a faultless other one overrules (chosen) | None of the 216 was misread |

The 216 scans are random discs under six patterns of angles, in nine kinds of 24. The same scans with radians and no units:

| Kind | Read rightly | Refused | Taken as degrees |
|---|---|---|---|
| Clean, wider than the view, or with blocked views | 72 | 0 | 0 |
| 40 counts in the open beam | 15 | 9 | 0 |
| A cylinder on the axis | 1 | 20 | 3 |
| Shifted, scaled, shuffled or changing | 1 | 79 | 16 |

Those taken as degrees all have the step of 67.123 degrees, and the note says that degrees were assumed. The commands' own
check of the frames comes after this. The tooth and the pin are read rightly in both units.

The rules now take 494 lines, and the pairing 196. Most of what is left is the reading of text, which frames cannot help
with. Of 6,000 generated tables with shuffled columns, titles and remarks, 0.4.0 read 4,962 rightly and 22 wrongly, and
this version 5,614 and 7, without the frames' help. The 7 have angles from 0 in steps of 1 and then a counter from 1, so the
slices are turned by a degree. The rest are left to the frames, or are refused.

Asking the frames costs a second look at 600 projections. For 3,000 frames of 64 x 1024 without units, opening takes 0.2 s
in gzip, 0.5 s uncompressed and 1.4 s as TIFF files, against 0.03, 0.09 and 0.7 s (medians of three, at a load of 68 on
32 cores). A list with plausible units and one reading costs nothing.

Two things that frames cannot settle stay as rules. A list in descending order and the same list sorted give mirror
images, which suit the frames equally. And a wrapped counter on a featureless sample looks like lost frames. One attempt to
drop that rule saved a few lines, but five ambiguous inputs of the tests were then read without a word, so it came back.

## Flips and motion

Flips are exact, so they are applied. Shifts could be too, if they were whole pixels with a known sign. But files do not
agree on the axes: the `nxtomo` library has both ESRF's coordinates and McStas's, and most files do not say which they use.
A wrong sign doubles the blur, so motion is refused by the field's name.

## Frames of zeros in compressed files

Unpacking every frame to look for zeros costs a pass over the scan, so 0.4.0 looked only at the last ones. The engine now
leaves out frames of fill values wherever they are, but it cannot mark a scan as incomplete, nor excuse such a frame's
missing angle. Zeros shrink to almost nothing under every filter, so the reader unpacks only the frames that take under a
quarter of the largest one's room, and those that share their chunks.

## Pixel types

Widening everything to a common type turned the pin's TIFFs into float32, because its flat is stored so, although it holds
whole numbers. That doubles the traffic and hides 65535, the mark of a gap. Now the flats and darks are read to see if
they fit the projections' type. Checking float64 projections for exactness would cost a pass over the scan, only to refuse
a rounding that the engine makes anyway, so they are converted with a note.

## What varied and fuzzed input found

- A slip in the first angle (`n/a`, `(10.25)`) passed for a title, which moved every angle up by one.
- A title with a comma made `0,250` two columns. Whole numbers around a comma now need a header that names a counter.
- `scan_2.10.tif` came before `scan_2.2.tif`, since names may also hold decimal angles.
- A table whose angle column was empty gave its counter as the angles.
- A spreadsheet's `1,000` or `1.000` after `990` was read as one degree. It is refused now, if reading it as a thousand would make the largest step smaller.
- A total under a column of file names passed for one more angle.
- Still so: in a lone column, a first angle with a word before it passes for a title. Only the count of the angles then shows it.
