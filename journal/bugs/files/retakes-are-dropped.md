# Retakes in a virtual dataset make frames count as lost

Found by a model testing the fixes of files from outside, with `virtual_sources` (`patch`, `modules`).

**How it showed.** 20 retakes that were mapped over unwritten frames were left out, and the slices were off by 22%. With two modules and a gap, only the retakes were used. Both had an `Incomplete:` note.

**Cause.** An unwritten frame beat any later mapping. And the pixels of overlapping mappings were summed, so the retakes seemed fuller than the other frames.

**Fix.** A later mapping of a whole frame replaces an unwritten one. Mappings of the same rows and columns count once.

**Cost.** Each different part of a frame is kept as a list of rows and columns while the file is opened. That was not timed.

**Still open.** Retakes of single modules over unwritten frames are left out, with the note. That needs a record of which part of each frame was written, which was not tried.
`test_retakes_of_single_modules_count_although_the_frames_beneath_were_never_written` in `tests/known_issues/test_files.py` is expected to fail.

**Tests.** `test_retakes_count_although_the_frames_beneath_were_never_written` and the one after it, in `tests/sources/test_unwritten.py`.
