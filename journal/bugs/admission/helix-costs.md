# A valid helix froze the leader, silenced workers and took all their memory

Models testing 0.11.0's limits and guards from outside found these.

| How it showed | Cause | Fix |
|---|---|---|
| One dry run of 100,000 projections in 200 turns held the leader for 20 s, and each standby in turn | The check made a set of every storey's angles | The windows of all slices are found at once, with arrays. The angles rise, so a window's two ends decide |
| A sweep of 50 rises held the leader for 5 s | It made whole settings for each value, and each checked the shifts again | Each value gets only a `Helix`, which shares the angles. Shifts are checked once, and keep their spans |
| The same sweep made all workers pass for dead | `Bands.of` walked every projection for every value, on the event loop | Arrays again |
| A fine pitch took workers past three times their memory, and a tall helix missed its deadline | Each storey had the whole scan's settings and tables, which nothing counted | A storey is a scan of only its own projections. The footprint and the forecast count each one, with its margins |
| One shift of 8,000 rows killed every worker | The footprint cut the margins to the detector, and the engine did not | It counts them all. Moves beyond the detector's height are refused by name |

The bytes of `fourier-10` stay: 70 random helices with all other settings gave those of 0.11.0, and its flaws.

**Options that lost.** Threads for the old checks would still hold the interpreter's lock for most of their 20 s.
Folding whole rows of a shift into each projection's band would make any shift free, but changes the map's rounding, so stored scans would still have needed the honest footprint.

**What is left.** On busy cores each step of admission takes up to 40 ms for 100,000 projections, and a sweep of 50 rises with shifts up to 160 ms. Any re-run of so many frames still holds the leader for half a second, while it copies and packs their records.

**Tests.** `tests/engine/steps/test_helix_costs.py`, and the refusals in `test_helix.py`.
