# A reader locked the detector out of its own file

Found by a model testing the unattended commands from outside. Its scripts: `follow_locks_the_writer_out`.

**How it showed.** A writer closed its file, and opened it 0.5 s later to add the angles. `submit --follow` had locked it by then. The true angles were never written, and the scan got the planned ones.

**Cause.** Finished files were opened with HDF5's shared lock. The test for a live writer took that lock too, for a moment, twenty times a second.

**Fix.** No reader takes a lock. A writer shows by the flag in the superblock, which HDF5 sets in all its formats, with or without locking.

The flag alone would also refuse every old file whose writer died, which 0.9.0 read. So a flagged file is refused only while it is locked, or has changed in the last minute. The lock is looked up in `/proc/locks`, and with `F_GETLK` for a network's disk. That last case has not been tried.

`locking=False` was thought to be enough, but `HDF5_USE_FILE_LOCKING=TRUE` overrides it. The commands now drop that variable.

**Cost.** The lock also kept some writers from changing a file under `reconstruct`. It now [checks its files](two-acquisitions-in-one-file.md) before it hands over its result.

**Tests.** `test_no_file_is_locked_while_it_is_read` and `test_a_file_that_its_writer_has_open_is_not_finished`, in `tests/sources/test_endings.py`.
