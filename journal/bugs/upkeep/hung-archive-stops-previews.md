# A hung archive took away a live scan's previews

Found by a model testing the core from outside, under faults. Its script is `hung_archive_stops_previews`.

**Cause.** A scan without a centre or flats borrows them from the group's last ten scans. Those were loaded one after another with no limit,
and an archived scan's manifest comes from the archive.

**Fix.** Loading gets half of the request's 1.5 s in all. After that only scans that are in memory count. The preview says what it assumed.

**Cost.** Behind a slow archive, that scan's previews use the detector's middle until its own frames show a centre.

**Test.** `tests/coordinator/test_stand_ins.py`.
