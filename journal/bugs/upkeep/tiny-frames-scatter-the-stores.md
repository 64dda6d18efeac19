# A rush of tiny frames swamped stores that share their cores

**Found by** `benchmarks.tail`, with sixteen stores and three ledger members on three cores. Eight scans of 1,000 tiny frames a second were accepted, and their senders gave up after 60 s.

**Wrong guess.** It was put down to admission, which counts cores that the stores do not get, and then to commits that grew too large. But the work fitted.

**Cause.** A store gave its ledger member 0.25 to 1.5 s for an addition, and then turned to the next. Additions queue at their member, so a busy one passed for a silent one.
Once the stores were spread over all three, those failed each other's compare-and-sets of the same blocks, up to twenty times each. So the next attempts timed out too. Only a success brings a store back to the others' member.

**Fix.** When an addition is late, the store sends an empty transaction to the same member. It waits for as long as those are answered, up to 20 s.

| The stores' additions, one run each | Answered | Timed out | Members called |
|---|---|---|---|
| Before, in the first 10 s | 152 | 122 | 3 |
| Before, in the third 10 s | 5 | 131 | 3 |
| After, in the first 10 s | 306 | 0 | 1 |

All eight scans then completed, with tails of 10 to 12 s. The stores saved about 4,200 frames a second, so the senders had to hold frames for some seconds.

**Cost.** A store needs one more short attempt to leave a member that is paused or cut off. With stand-ins for the members, that took 1.02 s for 0.77. The leader makes no additions, so takeovers are as before.

**Tests.** `test_an_addition_that_queues_at_a_serving_member_is_not_taken_to_another` and the one after it. `tests/system/test_tiny_rush.py` is the whole run, and needs `SLICEFARM_LONG=1`.

## A write that etcd has dropped

**Found by** a model testing the ledger from outside. When one of three members was killed, no store acknowledged a frame for 6.7 s, in two kills of six. That was so before the fix above too.

**Cause.** A member makes one addition at a time. etcd had passed that one to its dead leader, and gives up on it only after 6 s. Empty transactions got through meanwhile.

**Fix.** The member gives up after 2 s, which is longer than any caller used to wait. The write is a compare-and-set, so it does no harm if it lands later. The longest gap in six kills was then 2.6 s.

**Test.** `test_a_write_that_etcd_has_dropped_holds_up_the_next_additions_only_briefly`.
