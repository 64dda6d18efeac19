# `export --frames` of a series disowned its own file, or did not wait

A model testing series from outside found both.

| How it showed | Cause | Fix |
|---|---|---|
| Run again, it called its finished file "something other than a whole export" | The count of frames took off missing projections, which a series keeps as zeros. A volume of an incomplete re-run was given its whole window | A series must have its whole span, and anything else what came |
| With `--volumes`, it failed at once if a frame before the last window was late | It waited only for the last volume | It waits for each, and for the projections between windows |

A first version waited for ever on the re-run of a stalled series. It now waits only while the frames' owner is acquiring.

**Cost.** Two more requests for each volume, and for each projection between windows while the series runs.

**Tests.** Three in `tests/export/test_series_faults.py`.

## A re-run that ended before its series

Another model testing from outside found that its frames were refused for good, as "complete, and never finished". Such a re-run never learns the series' length, which the export asked for.
It now exports the frames of all its volumes, as `--volumes` would. **Test.** `test_a_rerun_that_ended_before_its_series_exports_the_frames_of_its_volumes`.
