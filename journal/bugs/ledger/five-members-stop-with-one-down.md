# Five ledger members stopped with one down

**Found by** a model testing the ledger from outside. One member died, and two others were restarted 8 s apart. Four ran on sound disks, and nothing was served.

**Cause.** Joining needs every voter. So the first to restart waited for the dead one to lose its vote, which took a minute. The second restart left two live voters of four, who could change nothing.

**Fix.** While a member waits to join, one that is away loses its vote after 2 s, provided that three voters remain. Three members behave as before.

**Three down at once** still waited for all three. Two things kept it so, and both are mended.

- A new generation needed every voter's disk. If a write takes three voters, one may be silent and another bad. The roster could not prove that it does, since it also names
  seats that do not vote yet. It now lists those that are known to vote.
- The two members that had run on kept their etcd, since the silent one could have given it a majority again. They now stop.

A first try failed because a restarted member notes that it follows its own generation, which passed for a later one.

**What stays.** Of three members a write is on two, so a silent one and a restarted one may be all that had it, and a restarted disk may be old. Five wait in the same way for two silent voters, and for a roster that 0.9.0 wrote.

**Tests.** `test_of_five_members_others_restart_in_turn_*` and `test_five_members_serve_again_*` in `tests/ledger/test_etcd_voters.py`, and `test_a_voter_may_be_silent_*` in `test_lineage.py`.
