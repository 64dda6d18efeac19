# Viewers were sent to a store whose viewing process was paused

**Found by** a model testing viewers from outside. Every chunk whose home was that store got 503, for as long as the pause lasted.

**Cause.** The store itself was sound, and its report said nothing of its viewing process.

**Fix.** After a viewer, a store pings that process, at most once a second. It reports a silence of 5 s, and the leader then counts it as a fault when it chooses stores for viewers.
Killing the process lost: one that only lacks CPU would lose its cache again and again. So did `store_trouble`, since the store's data is as safe as before.

**Cost.** The first viewers after a pause still get 503.

**Test.** `test_viewers_are_sent_elsewhere_while_a_viewing_process_is_paused` in `tests/viewing/test_faults.py`.
