# A rebuild left an archived scan on the stores

**Found by** a chance failure of `tests/system/test_rebuilding.py`.

**Cause.** A backup had caught a re-run on its way. It then ended and was archived. After the restore, a worker completed it anew before `rebuild` ran, and that passed over complete scans.
So it stayed on the stores, and its status had no `archive`. Nothing was lost.

**Fix.** `rebuild` ends by asking to archive each complete scan of which the archive has another manifest. That takes the usual way, with all its checks.
Taking the archive's manifest instead could change an order of publication that readers have seen since. So such a scan keeps its new order.

**Test.** The last of that file, which lets the worker finish first.
