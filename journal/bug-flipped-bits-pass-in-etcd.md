# Two kinds of flipped bit passed the checks of etcd's database

**Found by** the authors of 0.7.0, who listed both as limits. A model then showed each on a real etcd's files.

| How it showed | Cause | Fix |
|---|---|---|
| A salvaged copy lacked a confirmed write, and had later ones | The file had lost its last changes just after it was sent, so the log began too late to show that | The entry that makes a write durable names that write's tick and revision. A salvage checks the last hundred revisions, which a hole shifts |
| A salvaged copy had a deleted key, and lacked a live one | The deletion named another key. Deletions were checked through etcd, which does not answer for what it is compacting away | The file's parser checks those against the prefixes that were recorded with them |

**What is left** has two expected failures in `tests/known_issues/test_etcd_damage.py`. A hole that only unconfirmed writes follow shifts nothing that is named. Refusing every copy whose log
begins so late would call sound disks damaged. And a joiner's file is in use, so the parser cannot read it. [Comparing all keys](ledger-damage.md) would double a rejoin.

**Costs.** Every second entry of etcd's log is 16 bytes longer. A salvage makes up to 200 more small reads, and sorts its keys once.

**Tests.** `tests/ledger/test_hidden_damage.py`.
