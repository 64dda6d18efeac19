# Deleting a running scan made health blame the disks

Found by the checker: `python -m checker campaign --runs 1 --first-seed 69`, in which `ready` waited out its 60 s.

**Cause.** The scan was deleted while its early layers were being written. Each store found its draft gone, and reported that as a write that the disk had refused, for a minute.

**Fix.** A draft that is gone gets a plain 503. A write that really failed has been reported already.

**Cost.** No time. A draft that was lost for another reason than a deletion shows in health only by the write that failed.

**Test.** `test_a_draft_whose_bytes_are_gone_is_never_committed` in `tests/store/test_drafts.py`.
