# A bridge waited for darks that were never taken, and did without some that were

Both were known issues.

**A series that was stopped before its only flats or darks** stalled, unless `previous` had been given. It is now cancelled, so that it holds no room, and the log gives the re-run.
Borrowing unasked, with a dark level of zero as the last resort, was tried and undone. It made final slices with wrong values for a camera with an offset, and the scan's warning was the same whether or not that had happened.
A bridge that is itself stopped during a series leaves it stalled, since the missing frames may have been taken. Declaring it only once they had come would have been simpler, but would leave a whole series in one folder.

**A Dectris series that was missed whole** counted as lost darks only with `--order`. It now also does if the group's last scan had darks, or `--darks` is given. It cannot always count, since most such detectors take none.
So a bridge's first scan with neither option still gets only the warning that it has no darks.

**An edit of tomoscan's variables before the bridge's start** leaves no trace if the IOC gives no time stamps. No fix is possible, so that scan now carries a warning.

**Tests.** `tests/bridges/test_stranding.py`, `test_series.py` and `test_timeline.py`.
