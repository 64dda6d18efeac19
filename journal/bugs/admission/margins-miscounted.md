# Margins were counted too seldom for a sweep, and too often for the link

Found by a model testing admission from outside, with `phase_sweep_misses_deadline`. A needless refusal of a scan with phase retrieval had been seen once, with no script.

**How it showed.** A sweep of 50 values of `paganin` was forecast at 2 s, and took 15 to 18.
Behind a link of 2 MB/s, a scan of 120 rows with margins of 28 needed a deadline of 28 s to be accepted, and had a tail of 12.

**Cause.** Margins were counted once for a task, but each value of a sweep filters its own. And every task was taken to fetch two whole margins, though those end at the detector's edges.
That scan's two tasks fetched its frames 1.47 times, where the forecast had 1.93. A sweep's tasks were also taken to fetch a row for each value.

**Fix.** `Speed.on` gives a worker's speed on a sweep to admission, scheduling and the judge. The link is forecast for the rows that tasks read. The scan is now accepted from 19 s on.
The rest is the allowance for data that packs badly. Whether the first refusal had this cause is not known.

**Wrong guess.** Scans that fit in one task showed nothing, since their band was already cut to the detector's height.

**Cost.** Each value counts with the sweep's widest margins, as on the worker that has those values.

**Tests.** `tests/coordinator/test_phase_forecasts.py`.
