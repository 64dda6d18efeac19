# After a read-only spool disk, `previous` lends an older centre and older darks

Found by a model testing the fixes of bridges from outside, with `centre_and_darks_lent_past_unknown_scan`. It is still open.

**How it shows.** Scan 2 is taken while the spool is read-only. After a restart, scan 3 gets the centre and darks of scan 1, which its warnings name.

**Cause.** [The cluster is asked for unknown scans](bug-read-only-spool-lends-old-flats.md) only before flats are borrowed.

**Not fixed.** No fix was tried. The same check would hold scans that have their own flats, also where two bridges only share a prefix. Lending nothing would swap older darks for a dark level of zero, which is mostly worse.
A search for the centre in such a case looks sound.

**Cost.** Slices are wrong if the axis or the dark level changed in between, until the scan is re-run.

**Test.** `test_no_centre_or_darks_are_lent_past_a_scan_that_a_read_only_spool_missed` in `tests/known_issues/test_bridge.py` is expected to fail.
