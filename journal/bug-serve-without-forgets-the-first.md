# A second `serve-without` took back the first

**Found by** a model testing recovery from outside. With two of five members gone, the command succeeded for each, and the ledger stayed down.

**Cause and fix.** A member replaced its list of excused names. It now adds to it.

**Test.** `test_five_members_serve_without_two_that_the_operator_names_in_turn` in `tests/ledger/test_etcd_voters.py`.
