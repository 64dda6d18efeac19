# The Bluesky callback saved other pixels than the file's

Found by two models, one testing what the product assumes of outside software and one with public formats: `bluesky_sends_first_frame_for_others`, `bluesky_virtual_dataset_reads_zeros`,
`bluesky_crashes_on_plain_hdf5`, `bluesky_cannot_read_file_with_hash` and `bluesky_cannot_read_folder_with_hash`.

In a fly scan, a fifth of the projections were saved as the file's first frame, or as zeros, and the scan completed. With a file in h5py's default format, the RunEngine's process crashed. A `#` in a path gave no scan.
The callback had a reader of its own, which called `refresh()` from 16 threads and cut URIs as if they were escaped. Its only test of files was a step scan, written from the same process.

It now uses the readers of `submit --follow`, [in a process of its own](../../bluesky-callback.md). A URI is tried as it is and unescaped, and refused if both files exist.
Since frames may now wait out an outage, each look also checks that no later run has written the file anew.
A model that tested this fix broke it: with one collect at a run's end, the next run had rewritten the file before the first look, and its frames completed the first scan.
A file that is first seen after a later run's start now waits until that run has stopped, and has named other files. Pixels count only if the file is the same after they were read, and angles have a witness too.

`tests/bluesky_runs/test_files.py` shows these.
