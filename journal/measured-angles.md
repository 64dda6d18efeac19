# Angles that come with the projections

## The problem

A stage that ran 0.4% fast and rippled gave slices 14% off with its planned angles, and no warning. Its encoder knows the true angle of each frame, but only as that frame is taken.

## The choice

A projection's angle is a field of its record, so the commit rule covers it: the first record wins, and a resend with another angle gets 409.
Once every projection is recorded, the leader and each worker replace the planned angles by the same function. The scan then *is* the ordinary scan that declared those angles.
Its recipe shows them, its re-runs and exported frames keep them, and `reconstruct` of a file with those angles gives the same bytes.

## What it costs

Workers fetch during the scan, but add nothing until the last projection has come. The tail is therefore that of a scan whose flats come last. In a series that holds for each volume by itself.

| Option for summing sooner | Why it was not built |
|---|---|
| Add each projection once its neighbours are known | A projection's weight is the arc between its neighbours in direction. The first ones' neighbours are the last ones, and sums are added in one fixed order |
| Weights from the planned angles, and rays from the measured ones | The bytes would depend on the plan too, so a file with the true angles would give others. A stage that overshoots would count some directions twice |
| Sectors | Their schedule says when a cell is finished, which needs every angle in advance. It would need a bound on how far an angle may stray, and a second pass when one does |
