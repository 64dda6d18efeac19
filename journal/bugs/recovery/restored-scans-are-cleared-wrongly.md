# Restored scans were leased too soon, or not at all

Found by a model that tested the fixes of restores from outside. A scan that a backup caught on its way gets no leases until the stores and the archive show that it had not ended.

- One that was cancelled with no further record was completed, since its manifest was no fuller. Having ended now counts too.
- Each new leader asked again, so an absent archive held a scan even after a clean `rebuild`. The ledger now notes a rebuild that lacked nothing, and no scan waits after that. A flag in memory would not have outlasted a takeover.

`tests/system/test_clearing.py` shows both.
