# The client hung on a volume, or gave no reason

**Found by** a model testing series from outside. `volumes` never returned for a series that ended before its first window. Six commands answered a
volume's name with a bare 404 or 405, and `sweep` blamed a name that it had made up.

**Cause.** The wait for the slices' width never gave up on a complete series. Every call took a volume's name, also where there is no such route.

**Fix.** That wait checks the numbers against each status. Calls that are for a whole series say so. A sweep uses the volume's window, and `--flats-
from` its series' flats.

**Cost.** None.

**Test.** `tests/system/test_series_reruns.py`.
