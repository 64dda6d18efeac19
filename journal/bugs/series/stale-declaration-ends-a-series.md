# A stale declaration cut a series short

A model suspected it from the code, and another reproduced it with real processes.

**How it showed.** A series was finished, and the ledger restored from before that. The series was then sent more projections. After a second loss, `rebuild` brought back the old end, and none of those frames.

**Cause.** A declaration's number counted how many facts it had. So one with a wrong fact outranked one without, and kept out another with as many.

**Fix.** An audit compares the latest declaration with the ledger, and replaces it under the next number. It keeps what a restored ledger merely lacks, and takes out an end that the series has passed.
A restored series also gets its declared end as soon as it runs, before any rebuild.

Letting frames beyond the end outvote it would bring back frames that were refused, since those reach the disks too.
The first form compared the encoded declarations. A 0 came back as 0.0, so audits wrote new ones without end.

**Cost.** Each audit of a running series reads one small blob. A second loss within a moment of those frames, or with no leader since, still finds the old end.

**Test.** The last in `tests/system/test_clearing.py`.
