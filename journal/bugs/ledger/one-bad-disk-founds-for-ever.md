# One member with a full disk kept the two sound ones from starting

**Found by** a model testing the operator's tools from outside (`one_bad_disk_founds_for_ever`, also with `--read-only`, `--early` and `--port`).

**How it showed.** After a stop of all members, the first had a full or read-only disk, or its `peer_port` was taken. The other two never served.

**Cause.** That member's copy was as new as any, so it was chosen to found the cluster, again after each failure.

**Fix.** Members tell how often they have failed to found. After three failures another is preferred. That alone did not cure the full disk:
the cluster opened with two voters just before the founder ran out of room, and only those two were invited to the next. So when a voter cannot
read its disk, all members that answer are invited.

**Costs.** The member that takes over may have a newer etcd, which shuts out an older one until it is upgraded. A member that was stood in
for counts as the one bad disk until it rejoins. If one of only two voters can read its disk but cannot join, the ledger still waits for it.

**Tests.** `test_a_member_that_cannot_start_etcd_leaves_the_founding_to_another` in `tests/ledger/test_etcd_misfits.py`, and
`test_a_member_without_a_vote_stands_in_...` in `tests/ledger/test_rules.py`.
