# A preview kept a series from stalling

**Found by** a model testing series from outside. A series with no centre, and a gap in volume 0, stayed `acquiring` for ever after one preview.

**Cause.** The preview opened a whole volume that waited for the centre, and that counted as work.

**Fix.** One rule now says whether a volume waits, both for closing it and for counting work.

**Cost.** None.

**Test.** `tests/coordinator/test_series_endings.py`.
