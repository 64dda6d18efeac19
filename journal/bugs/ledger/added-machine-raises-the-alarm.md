# Two stores that were added on one machine raised the rollback alarm

**Found by** a model testing the operator's tools from outside (`one_added_machine_stops_the_ledger`).

**How it showed.** Two stores were added by the manual's steps, on a host that still had their folders from a trial. The sound cluster then answered `ledger_rolled_back` until a loss was accepted.

**Cause.** The alarm takes foreign marks from two machines. Adding a store restarts no ledger member, and a member counted each caller that its own file did not list as a machine.

**Fix.** Each request names its caller's machine. A member goes by that if its own file does not list the caller.

**Cost.** Each request to the ledger is longer by that name.

**Test.** `test_nodes_that_were_added_since_the_ledger_started_count_by_their_machines` in `tests/ledger/test_lineage.py`.
