# Scans that waited for the archive were not audited

Suspected by a model that read the auditor.

**How it showed.** Six scans were to be archived, and the archive hung on two. A drain stayed at six scans to move for the 28 s that it was watched.

**Cause.** Such a scan was audited only if its turn was marked as a repair. A drain's turns are not, nor are those of a scan that has no layout to compare.

**Fix.** A scan that waits is audited after 5 s, and a further 0.2 s for each one that waits with it. The same drain was down to two within 6 s.
Those two are in a call to the archive, and get an audit each time it gives up, after 30 s.

**Cost.** About five more audits a second at most, while many scans wait.

**Test.** `test_a_scan_that_waits_for_a_hung_archive_is_drained_meanwhile`.
