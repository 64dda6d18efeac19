# A standby on an old configuration passed as a spare

**Found by** a model testing the operator's tools from outside (`operator/standby_misses_new_store`).

**How it showed.** A store was added, and the standby was not restarted. `ready` and `health` were content, but once that standby
led, no scan completed.

**Cause.** The roll call asked a standby only whether it heard the ledger.

**Fix.** The standby also lists its stores and ledger members. It counts only if it has every ledger member and every running
store as the leader does. Stores that do not run are left out, so that the stated steps for adding and removing one still pass `ready`. It costs nothing.

**Test.** `tests/coordinator/test_roll_call.py`.
