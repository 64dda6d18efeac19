# A restore finalised an upgrade

Found on 0.11.0 by a model that tested it from outside: `restore_finalises_the_upgrade`.

**How it showed.** The machine with the ledger and the coordinator was lost before `finalize`. The restored cluster had version 8, and shut out 0.10.0.

**Cause.** A coordinator with no stamp gave an empty ledger its newest version.

**Fix.** After a loss it gives the oldest, and the stores' stamps raise that.

**Test.** `test_a_restore_onto_an_empty_coordinator_takes_the_version_from_the_stores` in `tests/upgrade/test_restored_version.py`.
