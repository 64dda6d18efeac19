# A resumed series could get a false tail

A model that recorded the cluster under faults saw it twice: a tail of 9.99 s, where the truth was at most 2.1. Five attempts to script it failed, but it guessed the cause.

A tail is at least the time since the leader last learnt of a frame. That moment moved only when a report brought a new one. If the last frames came in with their segment, as it was loaded from the ledger, it stayed at the time before the stall.

Loading a segment with new frames now moves it too. It costs nothing.
`test_the_tail_counts_from_a_last_frame_that_comes_in_with_its_segment` shows it in the leader's core. The recorded runs were not repeated.
