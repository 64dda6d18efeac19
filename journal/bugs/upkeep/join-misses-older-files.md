# A join did not reach the nodes with an older file

Found by two models that tested the stores and the operator's tools from outside. Scripts: `copies/join_does_not_spread_new_rack` and `recovery/join_misses_a_move`.

**How it showed.** `join` succeeded for a store with a new rack or address, but the other nodes kept the old one. They put both copies in one rack, or
never reached the store. A cluster's only coordinator could not move at all.

**Cause.** A file's entry stands until a join voids that very entry, and a join voided only the leader's. If the leader had the new file, that was none.
And stores heard of changes only from a coordinator.

**Options.** Letting a joined entry override every file is the shortest fix. But a copy of the cluster would then call the original's nodes, and editing all
files would stop working. Voiding whatever a store reports against the leader would void a newer file during a rolling restart. Both were weighed on paper.

**Fix.** The ledger keeps every entry that a leader's or a store's file has had, and a join voids all of that name but the new one. A store sends its list
only while its digest differs from the leader's. If they differ in a rack, machine or zone, health warns with `racks_differ`. A store that gets no orders
reads the members from the ledger.

The ledger's members were at first left out, since the leader checks that the old process is gone by calling its address. So under a leader with the new file, a member never rejoined.
Their entries are now kept too, and such a leader asks whether any other member still hears it. `test_a_ledger_member_moves_although_the_leader_has_the_new_file_already` shows that.

**Cost.** One more key in the ledger, and optional fields in a store's report and orders. Without a leader, each store reads the ledger every three seconds.

**Tests.** `tests/coordinator/test_moves.py`.
