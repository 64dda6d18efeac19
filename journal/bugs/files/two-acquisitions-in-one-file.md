# A file that changed while it was sent completed a wrong scan

Found by a model testing the unattended commands from outside. Its scripts: `follow_mixes_two_acquisitions`, `submit_mixes_an_overwritten_file`, `submit_sends_zeros_of_an_emptied_file`, `follow_misses_a_late_flip`, `follow_keeps_wrong_metadata`, `followed_file_with_wrong_angles_is_exported`.

**How it showed.** A scan that was taken again under its name completed with 89 projections of one acquisition and 91 of the other. An emptied file gave zeros. A followed file missed a late flip, kept the sample's place during the flats, and passed with angles that `submit` refuses. All exited with 0.

**Cause.** Plain `submit` never looked at its files again. The follower compared a list of settings, and only those TIFFs whose times had changed.

**Fix.** `comparison.differences` compares all settings, the metadata, and the digest of every frame that was read, with the files as `submit` now reads them. The follower runs it and `submit`'s refusals once the files rest, and starts over if they change meanwhile. It also reads the first projection again at each look, so a retake ends the scan at once.

For finished files, a `Guard` stamps each file before it is read, linked ones too. It gives no frame of a file that has been written to, since a series' volumes turn final early, and since the scan can then still be finished from a copy. It runs the comparison only if stamps leave a doubt.

The first guard opened the file a second time while it still had it open. HDF5 then answered from its cache, and a test with the file's time set back passed unnoticed. It now closes the file first.

Notes cannot be compared: an ordinary tomoscan file has other ones once its `theta` has come. The sample's place is now the median over the projections, and may differ by an encoder's jitter.

**Cost.** A followed file is read twice. With the [rest](running-scan-taken-for-finished.md), the tail of 3,000 small frames is 4.0 to 4.2 s for an SWMR file and 5.6 to 6.6 s for TIFFs, where the manual had about 1 s. Metadata that comes late now cancels a followed scan, since a declaration cannot be amended. A `touch` stops `submit`, and the same command then carries on.

**Tests.** `tests/detector/test_changing_files.py`, `tests/system/test_random_writers.py`, and the last two of `tests/system/test_following.py`.
