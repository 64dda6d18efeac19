# Flipped bits passed the checks of etcd's database

**Found by** the authors of 0.7.0, who listed both as limits. A model then showed each on a real etcd's files.

| How it showed | Cause | Fix |
|---|---|---|
| A salvaged copy lacked a confirmed write, and had later ones | The file had lost its last changes just after it was sent, so the log began too late to show that | The entry that makes a write durable names that write's tick and revision. A salvage checks the last hundred revisions, which a hole shifts |
| A salvaged copy had a deleted key, and lacked a live one | The deletion named another key. Deletions were checked through etcd, which does not answer for what it is compacting away | The file's parser checks those against the prefixes that were recorded with them |

That left four narrower cases, which a second model closed. Two were known, with expected failures, and it found the others while it read the code.

| How it showed | Cause | Fix |
|---|---|---|
| The first case, if only unconfirmed writes followed the hole | Nothing names their revisions | A short log that confirms none of its writes adds none to the copy. Nobody was answered on this disk's word for them, so a sound copy loses nothing, and a damaged one is merely old |
| The same, with a confirmation that this disk did not know to be committed | etcd drops it, so the check never saw it | Confirmations are read from the log itself |
| A joiner took a copy with the second kind of damage | Its file is in use, so the parser cannot read it, and the number of keys was right | Every audit has each page of keys compared with another member's, at the revision at which it was read |
| A voter that had been paused was sent such a copy, and answered with the deleted key | Only joiners were checked before they served. Others were counted, within 5 s | A member whose database file has been replaced answers nobody until that audit has passed. It votes meanwhile |

**Dropped.** Refusing every copy whose log begins so late: it would call sound disks damaged. One digest of all keys: in a large ledger its revision is compacted before it is read to the end.
Rejoining after each copy that is sent: that needs every other voter, and one may be dead.

**A trap.** A salvage replaces the entries that are not known to be committed. If it is cut short, the next one would see no confirmation and leave out an acknowledged write. So replaced entries count too.

**Costs.** Every second entry of etcd's log is 16 bytes longer. A salvage makes up to 200 more small reads, sorts its keys once, and reads the log's last segment once more.
Each audit and each rejoin has another member list all keys, without their values. That was [once reckoned to double](../../ledger-damage.md) a rejoin of a large ledger, and has not been timed.

**Tests.** `tests/ledger/test_hidden_damage.py`, and the last two in `tests/ledger/test_etcd_disks.py`.
