# A later scan's previews delayed an earlier scan

**Found by** a model that read the worker's code, after `overload --scarce sums` had delayed a scan by 2.37 s on three cores. Previews were only a small part of that: a shortened run had 2.2 s with them, and 1.8 s without.

**How it showed.** One worker on one core finished a scan, while four readers asked for a later scan's previews. In four pairs of runs, that added 0.8, 1.1, 2.8 and 4.5 s to the tail. Runs without readers took 12 to 19 s, so these figures are rough.

**Cause.** Previews could take a quarter of a worker's cores, whichever scan needed them. No forecast has that.

**Fix.** While the worker computes for an earlier scan that has all its frames, a later scan's previews get 0.5 s of the cores, and then a 64th. That is under 1.5 s of a tail of 60 s, plus the previews that are under way.
In three runs the tail was then at most 0.8 s longer than without readers.

**A regression.** A model testing this fix from outside (`later_rerun_starves_previews`) found that later re-runs starved a stalled scan's overview. A worker knew no place for a scan of which it had no rows.
The orders now give one, as `test_a_scan_that_a_worker_only_previews_has_its_place_in_the_orders` checks. A scan with a deadline of over 60 s holds up no previews.

**Option that lost.** The leader could order no such previews during a tail. That would also stop them while the tail only waits for the link. It was not built.

**Cost.** Those readers got 10 to 28 pictures in place of about 120, and were otherwise told to ask again. A scan's own previews can still slow it, and so the scans behind it.

**Test.** `test_previews_take_the_cores_from_an_earlier_scans_tail_for_only_a_moment` in `tests/worker/test_previewing.py`.
