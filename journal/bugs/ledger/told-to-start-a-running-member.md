# Health told the operator to start ledger members that were running

**Found by** a model testing the operator's procedures from outside, with `waiting_ledger_gives_wrong_reason.py`. 0.7.0 has it too.

**How it showed.** With two blank disks, all three members ran and waited for the operator. `health` said "Start them again".

**Cause.** The roll call kept only the members that serve, so one that answered and waited looked like a dead one.

**Fix.** It keeps those that answered too. The advice to start is only for the silent ones, and for the others it points to their logs, which have the reason.
`health` does not repeat that reason, since a member's status does not carry it.

**Cost.** None.

**Test.** `test_nobody_is_told_to_start_a_ledger_member_that_runs`.
