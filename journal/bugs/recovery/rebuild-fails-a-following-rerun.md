# A rebuild failed the re-runs that followed a series

Found by a model that tested restores from outside.

**How it showed.** A backup had a running series, and a re-run that followed it. The series ended, and the ledger was lost. After `rebuild`, four in five such re-runs failed for frames that the series "never got". It had them all.

**Cause.** A re-run remembers how far it has looked for volumes that are ready, and looks again when a segment has more frames than its series knew of. A rebuilt series knows of all at once.

**Fix.** It also looks again when its source is replaced, and when a segment's gaps first become known.

**Test.** `test_reruns_that_followed_their_series_at_the_backup_go_on_with_the_later_frames`.
