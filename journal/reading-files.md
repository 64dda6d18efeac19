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

## Refusals that stay

| Input | Why it has two readings |
|---|---|
| Numbers 0 to 999 with a gap, and one angle a file in even steps | A wrapped counter gives exactly this, and so does one that skipped. Only angles that jump with the numbers rule a wrap out. Padding to four digits does not, since it need not be the counter's width |
| `s_007_25deg` beside other angles that do not ascend | Three digits are how angles are padded too, so this may be 7.25 degrees from another zero |
| 0 to 5 without units, even in steps of 0.1 | As radians it is a usable scan of 286 degrees, and scripts do step by 0.1 radians |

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
