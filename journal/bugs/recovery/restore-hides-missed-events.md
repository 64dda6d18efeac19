# After a restore, readers skipped events unawares

**Found by** a model testing restores from outside. A reader that went on from its last `seq` never heard of new scans, and got no 410.

**Cause.** The feed went on from the backup's last number, so numbers that readers had seen were used again.

**Fix.** The ledger notes the time at which it accepts a loss. The feed goes on from that time in milliseconds, which is above any number that can
have been used, also after a second restore. A reader from below it gets 410 `events_missed`.

**Cost.** Such numbers need 64 bits, and the backup's own events are dropped. It takes a ledger whose clock has not gone back to before an earlier loss.

**Test.** `test_a_reader_from_before_a_restore_is_told_so_however_many_events_follow` in `tests/coordinator/test_event_feed.py`.
