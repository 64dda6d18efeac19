# A running SQLite ledger ignored `accept-loss`

**Found by** a model reading the code of recovery. The file did nothing, until some later restart revoked every token.

**Cause and fix.** The ledger looked for it only as it started. It now looks while it runs, as etcd's members do. If its database is damaged, it leaves the file for the next start, which alone can rescue that.

**Test.** `test_a_running_ledger_accepts_a_loss_at_once_and_not_at_some_later_restart` in `tests/ledger/test_rollback.py`.
