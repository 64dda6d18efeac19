# A long run of flats among the first projections was kept, and the report named the good ones

The first was admitted in the manual's limits. The model that fixed it found the second, by trying longer runs.

**Cause.** The first 64 projections are judged against their median, which from 32 flats on is a flat. The report's usual level is likewise a flat's once
they are 40% of the scan, so it advised skipping every projection that showed the sample.

**Fix, of the report.** If in every row one long run of darker views lies among views that show nothing, it names those others.
The first version swapped them in each row by their level alone. A model testing it from outside got it to name the good views of a light sample behind a post.
The second took views within 2% for empty, and another such model showed a sample of 1.5% (`faint_sample_told_to_skip_good_views`). Empty now means within the noise.

**Failed attempt, in the engine.** A leading run with under a quarter of the contrast of all that follow got no say in the median. That left out up to 60 flats, with no false alarm
in 500 good scans. But the same model let a post enter at projection 50, before a light sample. The post became the sample, and 335 of 360 projections were left out.
Asking the leading lines to be empty does not help in a row that is empty. It also changed the bytes of scans that no recipe marks. So it was undone.

**Tests.** `test_of_many_flats_among_the_projections_the_flats_are_to_be_skipped`, the one after it, and `test_a_post_that_enters_late_in_the_opening_costs_a_light_sample_no_projection`.

## Such a file is now refused

A row cannot tell leading flats from an empty view that a post then enters. Several rows and the whole scan mostly can, and the check has those. `check/mixups.py`
names the projections that show nothing in any row, if they are most of the opening and the sample then appears at once. `reconstruct` and `submit` refuse the
file, with the skips to give. No slice changes its bytes. That also names the right ones if over 70% are flats.

**Wrong guesses.** The first version went by lines without their outliers, which moved the run's end by up to three projections. It also refused 4 of 25
tiny samples that swing into view, so the sample must now appear away from the edges.

[A lost beam passed for the sample](lost-beam-passes-for-the-sample.md) too.

**Counts** are in [the manual](../../../docs/reruns.md#bad-frames-that-are-not-noticed). Before, none of 200 such scans was refused.

**Cost.** One of 100 sound scans of a tiny sample that swings into view is refused, until `--keep-bad-frames` is given. `submit --trust-angles` now reads the checked rows too.

**[A limit](../../limits-of-the-inputs.md).** A stream's frames are summed before the check has seen them, and it has only the warning. Leaving them out in hindsight would change the bytes of
scans that 0.7.0 began. Failing the scan was not tried: its slices are published by the time that the report is whole.

**Tests.** `tests/engine/test_mixups.py`, and `test_mixed_up_frames_are_named_until_they_are_skipped_and_a_stream_is_told` in `tests/system/test_report.py`.
