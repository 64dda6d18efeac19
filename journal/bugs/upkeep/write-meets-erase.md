# Deleting a running scan made its stores look faulty for a minute

**Found by** seed 48 of the checker's campaign, as `two_copies`: `slicefarm ready` did not succeed within 60 s. No other rule was broken.

**Cause.** Two stores logged "The disk refused a write: No such file or directory", under 0.2 s after a scan was deleted.
A pack appends outside its lock, so erasing can remove the scan's folder first. Refusing that write is right. But the store also
counted it as trouble with its disk, which health shows for 60 s. In this run that began just as the minute after a real full disk ended.

**Fix.** A missing file still refuses the write, but is not counted as trouble, as was already so for erasing.
If the folder of all scans is gone, the store's trial writes still report that.

**Test.** `tests/store/test_write_meets_erase.py` erases the scan just before the append. The old code gives the same complaint as in the run.
