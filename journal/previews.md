# Previews for every scan, and the overview

A preview was a row's running sum. That needs the centre and all flats, so scans with closing flats or without a centre had none, and in
a simulated shift 46 to 85% of the requests for previews were refused. Vertical cuts waited for final slices.

## A sketch is a sum of its own

These were weighed on paper.

| Option | Cost |
|---|---|
| Start the real sums with borrowed flats, and correct them at the end | A gain can be corrected, but not a dark, a bad pixel or a centre, so final bytes would change |
| A second set of running sums with stand-ins | Twice the memory and computing, whether or not anybody looks |
| **One throwaway sum for the row that is asked for (kept)** | 15 to 52 ms of a core for 1,024 columns and 256 projections, against 4 to 9 ms to invert a running sum |

The projections of a cold scan are staged on the worker anyway, so a sketch fetches only up to ten bands of flats and darks. Rows that are
not staged, or that nobody holds, cost the stores a read for each projection. So a worker fetches for one sketch at a time, and takes 128.
An error in a preview used to fail its task. Now it is only logged.

The coordinator looks for the group's last scan when the first reader asks, and sends its records only with a wanted row. A scan that
nobody watches costs no lookup and no bytes. The lent scan is not held: if it is deleted, the sketch does without its flats.

## The overview is previews

| Option | Cost |
|---|---|
| Early layers | Only scans that are limited by the link have them, and they are full size |
| Workers send small pictures to the coordinator, which makes one file | 8 MB for 128³ through the process that must stay quick, and a second way for ended scans |
| Means over all rows | Every row must be inverted, which is 16 times the work at 2,048 rows |
| **Links to the reduced previews or slices of evenly spaced rows (kept)** | A request for each row, and thin layers between the rows are not seen |

Listing links showed that those of early layers outlived a revoked token, since only redirects were signed anew. Both are bound now.

## Measured

`python -m benchmarks.overview` with 384 x 1024 pixels, 800 projections, new noise each time, three workers of three cores and a link of
150 MB/s. Other work kept the 32-core machine at a load of about 55. A preview took five to ten times as long as its CPU time there,
so these figures say little about a quiet cluster, and none was measured.

| Scan | Overview whole after the last frame, s | Tail with it, s | Tail without, s | Off the final overview |
|---|---|---|---|---|
| Warm | 2.6, 1.6, 2.3 | 5.0, 2.5, 2.8 | 5.8, 1.6, 1.7 | 1.2 to 3.9% |
| Closing flats | 4.6, 2.2, 3.1 | 5.2, 2.9, 3.7 | 4.7, 2.9, 3.0 | 2.1 to 5.2% |
| No centre | 3.6, 3.9, 3.9 | 4.2, 5.1, 4.9 | 3.6, 3.8, 4.4 | 3.5 to 4.4% |

The aim of 2 s was met once in nine runs. Looking added up to 1.2 s to the tail. By CPU time, 128 rows need about 1 core-second when warm and 4 when
sketched, so nine free cores might do.

Each preview was then followed by a rest of three times its work, and that looked like the cause. It now may use the last three
seconds' share at once. One more run of each kind took 2.8, 4.6 and 4.2 s, so the guess was wrong, or the load hid the gain.

A cold scan's preview also got worse once its flats came, since a sum of its first few projections replaced the sketch. A sum now
takes over only when it has nearly caught up. With both changes, at a load of about 80, no run met the aim:

| Scan | Overview whole after the last frame, s | Tail with it, s | Tail without, s |
|---|---|---|---|
| Warm | 3.0, 2.7, 2.5 | 5.5, 4.0, 3.9 | 5.1, 4.2, 4.5 |
| Closing flats | 4.5, 3.5, 4.6 | 6.1, 4.5, 5.6 | 4.0, 3.9, 5.1 |
| No centre | 3.5, 3.7, 3.7 | 6.0, 5.6, 4.9 | 5.4, 4.2, 5.1 |

## Why it was slow

| Cause | Change | Gain by itself |
|---|---|---|
| A preview kept its core's turn while it waited for a store and the leader, behind slices on a full link | Up to 64 are under way, and only their computing takes turns | With a first, slower form of the next: 2.6 to 2.0 s when warm, and 5.6 to 2.7 without a centre |
| A sketch was made at full width, and then reduced eightfold | Its columns are joined first | 18 to 5.6 ms of a core. Filling a `bin` with copies of the row took 14 |
| After closing flats, the sum uses up the staged projections, so each row's sketch fetched them again | The sum is kept, and only what it lacks is sketched | 5.4 to about 2 s |

Blending the two by their counts was 7% off, because a sketch gives a narrow gap's weight to its edges. So the sketch is given all the angles, and is fed only the later ones.
Cropping the sum's spectrum would spare the full inversion, but that is under a core-second for 128 rows of 1,024 columns, and was not built.

These are the seconds to a whole overview, in turn with 0.6.0. The detector, two stores, the link and three workers shared five cores of a machine at a load of 25 to 60.

| Scan | 0.6.0 | Now | Now, in two earlier runs by itself |
|---|---|---|---|
| Warm | 2.4, 2.7, 3.2 | 1.8, 3.0, 2.9 | 1.7, 1.0 |
| Closing flats | 3.6, 4.0, 7.6 | 2.6, 3.8, 3.5 | 2.2, 1.8 |
| No centre | 3.4, 6.2, 6.5 | 1.7, 6.0, 4.2 | 1.7, 1.4 |

It took 0.3 to 0.65 of the same scan's tail, and so follows the cores that are to be had. The aim of 2 s was met in 7 runs of 15.

## The overview on five busy cores

With frames of 384 x 1024, it was whole within 2 s of the last frame in 7 runs of 15. It took 1.0 to 3.0 s for a scan with running sums and 1.4 to 6.0 s for one without, which was at most two thirds of that scan's tail.
