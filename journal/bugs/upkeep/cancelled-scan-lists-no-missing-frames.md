# A cancelled scan listed no missing frames while some of its data was lost or unreachable

Found by a model testing restores from outside (`cancelled_scan_lists_no_missing_frames`).

**How it showed.** With the archive away, a status had 43 of 45 frames saved and an empty `missing_frames`.

**Cause.** Such a scan was answered from the summary in its header, which has no such list.

**Fix.** The scan is loaded first. If its manifest is out of reach too, as in that script, nothing can give the list, and the status says so in a warning.
A 503 would hide what is lost or unreachable, which this status must tell.

**The second fix.** That had narrowed `stalls_reported`. The header of a cancelled or failed scan now has the list, as compressed differences: a few bytes for runs, and about a bit a frame at worst.
A scan that 0.9.0 ended gets it when it is first loaded, and has the warning until then. See `test_an_ended_scans_header_lists_its_missing_frames`.

**Cost.** That status waits up to 2 s for the manifest. At first there was no limit, and a model testing from outside got no answer while the archive hung (`cancelled_status_hangs`).

**Tests.** `test_a_cancelled_scan_with_unreachable_data_has_a_status_while_the_archive_hangs` and `test_a_cancelled_scan_with_unreachable_data_lists_its_missing_frames_or_says_that_it_cannot`.
