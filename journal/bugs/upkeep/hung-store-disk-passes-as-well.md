# A store whose disk hung or refused writes passed as a spare

Scripts: `core/hung_store_disk_passes_as_well`, `core/archived_scan_gets_503_when_idle`, and the store's half of `operator/node_erases_users_folders` and `operator/forgotten_scans_stay_for_ever`.
Found by models testing the core, the web page and the operator's tools of 0.7.0 from outside.

With a frozen file system on one of two stores, every frame got 503 while health said "All is well". With disks that refused writes there was a warning,
which ended by itself after a minute. Trouble was known only from errors. A hung write gives none, and an idle store meets none.

A store that has written nothing for a second now writes and syncs one page of a file without a name (`Pulse`). It reports that it takes no writes from when that
fails or has taken 5 s, until any write works. Such a store is no spare, no target for repairs, and does not count against `cannot_save`.

It costs an idle store one sync a second, and a busy one nothing. A hang is noticed after about 7 s, and admission does not go by it.

Tests: `test_a_disk_that_refuses_or_hangs_is_in_trouble_until_a_write_has_worked` and `test_idle_stores_whose_disks_refuse_writes_raise_the_alarm_until_they_take_some`.

## Three smaller finds

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a resend, the first read of an archived scan got 503 | The empty folder that was left was taken to hold every blob, until its index was read | The index is read before the disk is preferred to the archive | `test_an_empty_folder_does_not_hide_the_archive_while_its_index_is_not_in_memory` |
| A store's first start erased somebody's `incoming/` | Release 0.4.0 kept its drafts there | Nothing is erased. A draft that 0.4.0 left in a crash stays | `test_a_start_erases_nothing` |
| Files of scans that a restored ledger had forgotten stayed, and nothing said so | Ids without a header were skipped | They still stay, since they may be the only copies. The leader's log names them | `test_a_scan_that_the_ledger_has_forgotten_is_kept_and_named_once` |

## An archived scan never left full stores

`operator/archived_scan_never_leaves_full_stores`. If the stores went down just as a scan was archived, they had to write its manifest before they dropped anything, and that goes by way of a store's disk.
They now drop what the archive vouches for first. Test: `test_full_stores_are_freed_of_an_archived_scan_before_its_manifest_needs_room_on_one`.
