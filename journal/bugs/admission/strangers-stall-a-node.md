# Callers with no token stalled a node, or used up its files

Found by a model testing the guards from outside (`guards/pipelined_requests_stall_leader`, `guards/idle_strangers_use_up_coordinators_files`).

**How it showed.** Sixty connections that pipelined their requests kept the leader from answering for 7 to 11 s. Connections that began like a node's, with a preflight, were never closed.

**Cause.** A connection's task never waited while requests were unread. And a caller that said that it was a node was outside the bound until a request reached the guard, which a preflight or half a head never does.

**A first fix that fell short.** Each pipelined request yielded once. That is fair by connection, and a model testing the fix from outside stalled the leader for 14 to 24 s with 5,000 of them.

**Fix.** Pipelined requests, and all that follow one with no token, wait in one queue for each owner. Such callers are bounded as an owner of their own until they show a key, and so is the queue in which they wait.
Counting them as strangers would let a crowd of viewers push out a node that has just dialled.

A `Content-Length` with thousands of leading zeros got no answer, since `int` refuses so many digits. They are stripped first.

**Test.** `test_pipelined_requests_give_others_a_turn_each` in `tests/net/test_front.py`, and `test_callers_who_only_say_that_they_are_nodes_are_bounded_too` in `tests/net/test_accepting.py`.
JSON that was nested 2,000 deep got 503, since `read_json` missed `RecursionError` (`guards/bad_requests_get_no_refusal`): `test_json_that_is_nested_too_deeply_is_refused_for_good`.
