# Five ledger members stopped with one down

**Found by** a model testing the ledger from outside. One member died, and two others were restarted 8 s apart. Four ran on sound disks, and nothing was served.

**Cause.** Joining needs every voter. So the first to restart waited for the dead one to lose its vote, which took a minute. The second restart left two live voters of four, who could change nothing.

**Fix.** While a member waits to join, one that is away loses its vote after 2 s, provided that three voters remain. Three members behave as before.

**Not done.** A new generation without the dead member would be safe if every write were on three disks. The roster cannot prove that, since it also names seats that do not vote yet.

**What stays.** If the second restart comes before the first member is back, three are down at once. The ledger then waits for the dead one, or for `accept-loss`.

**Test.** `test_of_five_members_others_restart_in_turn_while_a_dead_one_still_has_its_vote` in `tests/ledger/test_etcd_voters.py`.
