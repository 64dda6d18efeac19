# One bad folder stopped `rebuild`, and a missing archive did not

Two models found these while testing recovery and the archive from outside.

**How it showed.** With one folder that one store could not read, or one bad bit in one bundle on S3, no scan came back. A rebuild that was waiting as the cluster started left out the whole archive, and exited with 0.

**Cause.** All folders were looked at before any scan was adopted, and any error ended the run. Only the claim of the archive had the opposite rule: every error became a note, even that no store had reported yet.

**Fix.** Each deletion, folder and scan, and the archive, is an item whose failure is kept to itself. It is listed in `lacking`, and the command then exits with 1. Only trouble with the ledger, or a silent store that may know of deletions, ends a run.
A place that could not be read does not count against a scan whose manifest says `complete`, since no other can be fuller. The archive is tried three times, through different stores.

A scan's folder in one tree of the archive stands in for the other only if it has `scan.json`, which is written last. Taking whatever could be listed would have made an outage look like missing files.

**Cost.** 2.5 s for each folder of the archive that cannot be listed.

**Tests.** `test_what_cannot_be_read_is_named_and_costs_only_itself` in `tests/system/test_rebuilding.py`, and the test of a rotten bundle in `tests/archive/test_s3.py`.
