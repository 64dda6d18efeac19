# A long run of flats among the first projections was kept, and the report named the good ones

The first was admitted in the manual's limits. The model that fixed it found the second, by trying longer runs.

**Cause.** The first 64 projections are judged against their median, which from 32 flats on is a flat. The report's usual level is likewise a flat's once
they are 40% of the scan, so it advised skipping every projection that showed the sample.

**Fix, of the report.** If in every row one long run of darker views lies among views that show nothing, it names those others.
The first version swapped them in each row by their level alone. A model testing it from outside got it to name the good views of a light sample behind a post.
The second took views within 2% for empty, and another such model showed a sample of 1.5% (`faint_sample_told_to_skip_good_views`). Empty now means within the noise.

**Failed attempt, in the engine.** A leading run with under a quarter of the contrast of all that follow got no say in the median. That left out up to 60 flats, with no false alarm
in 500 good scans. But the same tester let a post enter at projection 50, before a light sample. The post became the sample, and 335 of 360 projections were left out.
Asking the leading lines to be empty does not help in a row that is empty. It also changed the bytes of scans that no recipe marks. So it was undone, and that bug is open.

**Tests.** `test_of_many_flats_among_the_projections_the_flats_are_to_be_skipped`, the one after it, and `test_a_post_that_enters_late_in_the_opening_costs_a_light_sample_no_projection`.

## Left open: flats that show a faint, wide sample

In the test's scan such a flat is 7% dimmer than the others, and level to within 2% under noise of 0.7% a pixel. The good scans have beams that decay by 60% and
wander by more than 2% between their flats. So no limit on the flats alone can drop the one and keep the others, and flats are judged before any projection is there.
