# The page made a link or a sweep of another volume than it showed

Found by a model that used the page in Chromium.

**Cause.** The page kept the chosen volume, and a second one that followed three requests later. Links and sweeps read the second, so a click straight after typing a number got the old one.

**Fix.** `Watch.volume` changes at once, and every control shows it and acts on it. Answers carry the volume that they describe, which only labels pictures.

Seven smaller faults went with it. The page offered re-runs of a series with no full window, called a sweep's volume 0, did not explain a short re-run or a refused scan's address, lost the focus when slices widened,
and promised cuts that could not come. Admission advised waiting for room that other files took.

**Tests.** Two in `tests/web/test_series.py` hold back the answers about the new volume. The others are in `tests/web/test_dead_ends.py` and `tests/coordinator/test_reservations.py`.
