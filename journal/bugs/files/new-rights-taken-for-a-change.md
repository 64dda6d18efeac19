# New rights or times were taken for new contents

Found by a model testing the connectors from outside (`watch_resends_after_chmod_and_new_flags`). Both faults came with [an earlier fix](two-acquisitions-in-one-file.md).

**How it showed.** After a `chmod`, a `watch` with other flags sent old scans again. A `touch` during `reconstruct` made it drop its result.

**Cause.** The note on a sent scan covered each file's ctime. Without the note, what an earlier flag had given the scan counted as a difference from the file. `reconstruct` had no digests, so it went by times alone.

**Fix.** The note also has digests of the flags, and of the scan's own files' stamps without ctime. If those files are unwritten and the flags differ, only the angles and the projections are compared. Leaving ctime out altogether would miss a file whose time was set back.
`reconstruct` keeps a digest of each band that it reads, and reads those again if a stamp has moved. That also catches a time that was set back.

**Cost.** `reconstruct` hashes what it reads, and reads a touched or very fresh file twice. Beyond 262,144 bands it goes by times. A `touch` together with a dropped flag still makes `watch` send a scan again.
A linked file's new flats or settings go unnoticed while the flags differ from those that the scan was sent with.

**Tests.** `test_new_rights_and_other_flags_send_no_old_scan_again`, `test_bands_that_were_read_stand_if_the_file_still_has_them`.
