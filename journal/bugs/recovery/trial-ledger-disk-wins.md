# One disk of a trial, or a stale one of 0.7.0, still overwrote the right ones

**Found by** a model testing the ledger's fixes from outside (`trial_ledger_disk_wins`, also with `--two-voters`, and
`stale_070_disk_wins_at_upgrade`). Both are holes in [the lineage](../ledger/one-stale-ledger-disk-wins.md).

**How it showed.** The cluster started with one wrong ledger disk. A complete scan was then 410 or 404, with no alarm, and nothing was set aside.

**Causes.**

- A trial on copied disks was outvoted only once most members had been heard not to follow it. But the trial's own copy said whom to wait
  for, and it could name two voters. Members that got their vote back only in the trial were not counted against it either.
- A copy that 0.7.0 had salvaged names no cluster. It matched every cluster of 0.7.0, and that passed for proof.

**Fix.** Every voter of a later generation must have followed it too. If one that should have has not, the newest copy needs a second disk
on its side, or a node that has run ever since it served. Otherwise the ledger waits. A copy that is ahead of most members by its count alone is
outvoted if they agree with each other, and otherwise the ledger waits. A copy that is replaced in either kind of doubt is first linked into `set-aside/`.

**Dropped.** Moving such a copy aside: its disk would be blank during the founding, and two blank disks need `accept-loss` if that is cut short.
Treating an unnamed copy as foreign: an ordinary upgrade with such copies would wait.

**Costs.**

- With two voters, one disk from an earlier generation now makes the ledger wait if both nodes restart. It looks just like the right disk beside a trial's.
- Two members that are restored from backups also outvote a third if one of them had no vote at the time of its backup.
- At the upgrade, a salvaged copy of 0.7.0 leaves folders in `set-aside/` although nothing was wrong. If it is ahead of two others that differ, the ledger waits.

**A second hole.** A stale unnamed copy that named only two voters still won while the third member was silent, since nobody waited for a member without a vote.
Silent members now count among those that could outvote it, so the ledger waits. That also holds up a true pair of voters at the upgrade, if one has such a copy and is ahead.

**Three right disks can wait too,** if the newest is unnamed and the other two end at different writes. That cannot be helped. The same three reports come from a stale disk beside two right ones,
and from a right disk beside an old and a lagging one. The first needs the copy outvoted, and the second needs it to win.

**Tests.** `tests/ledger/test_{lineage,etcd_voters,released}.py`.
