# A sweep of very short lines was forecast far too short

**Found by** a model testing the leader from outside. A sweep of 100,000 measured projections was unfinished after 100 s, while `time_left_s` said 0.4.

**How it showed again.** With 2 x 16 pixels on three cores, 41 centres were forecast at 1.8 s, and took 14 s or more. Nothing was stuck, and the wait of 100 s did not recur.

**Cause.** The forecast went by pixels. But the engine takes 0.9 to 1.35 µs for a line of 8 to 64 columns, and 3.6 for one of 256. A worker's speed follows its ordinary scans, which makes up for that. It follows no sweep.

**Fix.** A sweep's line counts as at least 64 columns. **Test.** `test_a_sweep_of_very_short_lines_costs_as_much_as_one_of_64_columns`.

**What is left.** That makes this forecast four times as long, which is still short. Fetching 100,000 bands took each worker 3 to 4 s, which no forecast counts, and the leader's audit of the original took up to a core.
With the fix, such a sweep took 22.7 s against a forecast of 17.8, once, on crowded cores. `test_a_sweep_of_very_many_short_lines_takes_at_most_its_forecast` is expected to fail.
