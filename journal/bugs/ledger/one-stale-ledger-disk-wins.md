# A ledger disk from another history won

**Found by** a model testing the operator's tools from outside (`operator/one_stale_ledger_disk_wins`,
`operator/written_off_member_returns`, `operator/right_ledger_disks_overwritten`), and by a model reviewing the design
(`review/foreign_sqlite_ledger_passes`, `review/stale_store_disk_stops_ledger`).

**How it showed.** One etcd member started on a trial's folder, on another backup, or on the disk that had been written off.
It overwrote the two right disks, with no alarm. Putting the right disks back after an alarm destroyed them too. A trial's
SQLite file was served, and a store with a trial's mark stopped a sound cluster until `accept-loss`.

**Cause.** Copies and marks were compared by counts alone. Counts order one history, but a restore or a trial counts the
same numbers again. A member also cleared its disk unread whenever it joined.

**Fix.** Each generation draws a token, and copies and marks carry their lineage. [A later entry](../../wrong-ledger-disks.md#etcds-own-vote)
has the rules and why they are safe. A copy that is not proven to be contained in its successor is set aside. A mark from
another history refuses only its node, until a second machine has one. Stores call the ledger every 2 s, and stop reporting while refused.

**Designs that were dropped.**

- Ranking a copy with an alarm lower: a store's stale mark can put an alarm on the right copy.
- Containment alone. A trial on a copy of the stopped cluster *contains* the real disks, and would bring its deletions with it.
  So followers note that they follow, and a generation that most members never followed is outvoted.
- Raising the alarm at once for an unknown token of the same first founding. One store that is restored from the wrong backup would stop the cluster.
- Counting refused nodes and not machines. One unmounted disk gives a store and a coordinator stale marks together.

**Costs.**

- Folder format 5. All nodes must be upgraded together.
- Two members that are restored from backups now outvote a third with the right disk. Its copy is set aside and the marks raise the alarm,
  where 0.7.0 went on from it. With `accept-loss` the newest still wins.
- A wrong disk together with a blank one waits for the operator.
- A blank or foreign ledger raises the alarm only at the second machine's call. The first is refused meanwhile.
- A member that missed a founding reads its disk before it joins, and on a full disk waits for room to do so.
- A copy that is set aside keeps its room, 130 MB or more, until the operator deletes it.
- Each store makes one empty transaction every 2 s, and saves its mark. The lineage grows by about 60 bytes a generation.

**Tests.** `tests/ledger/test_{lineage,etcd_histories,rollback,released}.py`, and `python -m tests.ledger.soak SEED SECONDS --histories`.
