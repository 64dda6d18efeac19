# A second `serve-without` took back the first

**Found by** a model testing recovery from outside. With two of five members gone, the command succeeded for each, and the ledger stayed down.

**Cause and fix.** A member replaced its list of excused names. It now adds to it.

**Test.** `test_five_members_serve_without_two_that_the_operator_names_in_turn` in `tests/ledger/test_etcd_voters.py`.

## The word was lost in other ways

A model that read the code suspected that a founder could miss it. A test then showed five members that never served their nodes, after two had been named.

**Cause.** The word lay only in a member's report on its disk, which is made anew when it takes a newer copy. And only the founder excused the nodes on the named hosts, in a way that did not count at a cold start.

**Fix.** A member keeps the word until it serves, and then excuses those nodes itself. If it is restarted before that, the command must be repeated.

**Test.** `test_the_operator_s_word_outlasts_a_member_s_taking_a_newer_copy_and_holds_for_two_stores`.
