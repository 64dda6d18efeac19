# With over 50 forgotten scans, a takeover hung the drain of a dead store that had none

Found by a model testing the coordinator's fixes from outside. Script: `many_forgotten_scans_hang_a_clean_drain`. It came with [an earlier fix](drain-ignores-forgotten-scans.md).

**How it showed.** After a restore that forgot 60 scans, and a takeover, the drain of a dead and empty store stayed at 10 scans.

**Cause.** The ledger keeps 50 ids for each store. A new leader took the others for new, and put them down to every store that did not answer.

**Fix.** The ledger also keeps a digest of all of a store's ids. A listing that matches it has nothing new.

**Rejected.** Taking every id beyond the 50 for known would overlook those that a second restore forgets. All ids might not fit a transaction.

**Cost.** 64 bytes for each store with such folders, and a small write whenever any of them changes, not only the first 50. The record is in no release, so the format keeps its number.

**Still open.** If a store's folders change between one leader's last listing and the next one's first, the digest differs, and those beyond the 50 count as new.
The drain then waits, and the manual has a way out. The old bug was worse: it called a store empty that might hold a scan's only copy.
`test_moving_a_forgotten_folder_away_during_a_takeover_puts_no_other_down_to_a_silent_store` is expected to fail.

**Test.** `test_takeovers_put_only_new_ones_of_many_forgotten_folders_down_to_a_silent_store` in `tests/coordinator/test_drains.py`.
