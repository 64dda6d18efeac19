# A recovery by the manual went on from the older disks

**Found by** a model testing backups and restores from outside (`accept_loss_sets_newest_aside`).

**How it showed.** Each member got its own backup, and one was newer than the rest. The member with `accept-loss` was started last. The newest disk was set aside, and a scan that it held gave 404.
In another such recovery, a token that was revoked since the backup worked for up to 4 s (`revoked_token_works_during_step_3`).

| Cause | Fix |
|---|---|
| A member reported its disk first, and the operator's file a moment later. In between, the newest disk looked like a trial's | Every report has the file's content. So a founder also knows at once that the groups' tokens must end |
| Of five members, three backups outvoted the newest disk before the member with the file ran at all | Disks that were put back outvote nothing until every member is heard |

**Cost.** With five members, a trial's disk beside three that were moved or restored makes the ledger wait for the fifth member.

**Tests.** `test_a_member_never_reports_its_disk_without_the_operators_word` in `tests/ledger/test_etcd_misfits.py`, and
`test_backups_do_not_outvote_the_newest_disk_before_the_member_with_the_operators_word_is_heard` in `tests/ledger/test_lineage.py`.
