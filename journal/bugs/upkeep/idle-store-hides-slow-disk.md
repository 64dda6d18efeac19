# Health did not name an idle store's slow disk

**Found by** [a measurement](../../health.md#how-soon-slowness-shows) for 0.9.0, with the disk capped at 10 writes a second.

**Cause.** An idle store wrote one page a second, which never met the cap.

**Fix.** Its trial writes four pages that lie apart, with one sync. Under that cap it now takes over the 100 ms at which health warns. The time until the warning was not measured again.

**Cost.** 12 kB more a second on each idle store.

**Test.** `test_an_idle_store_finds_that_its_disk_takes_only_ten_writes_a_second` in `tests/store/test_real_disks.py`, on a throttled ext4.
