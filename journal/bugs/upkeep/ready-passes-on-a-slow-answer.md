# `ready` passed while a repair was pending

Found by a model that wiped one store's disk after another under a series, each as soon as `slicefarm ready` had passed. After a leader's restart, `ready` passed while 3,477 frames had one copy,
and the next wiped disk lost 1,224 of them. The leader's log shows that it was copying from that store at that moment.

**Cause.** `ready` returned once 1.5 s had passed since the last bad answer. After each bad answer it also asked the leader which nodes had left, a call that 0.8.0 did not make.
If a busy leader took 1.4 s over that, the time was up, and `ready` returned without one good answer. Killing a store and pausing a coordinator shows it every time.

**Fix.** It needs good answers that are 1.5 s apart, with no bad one between them.

**Test.** `test_a_slow_answer_does_not_let_ready_pass_while_a_repair_is_pending`.
