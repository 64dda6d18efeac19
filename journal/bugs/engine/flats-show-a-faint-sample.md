# Flats that showed a faint, wide sample spoiled slices with no warning

Admitted in the manual's limits, and listed by a model that collected the open bugs.

**How it showed.** Three of ten flats had a wide sample in them, which took 8% of the beam. The slice was off by over a tenth, and nothing was said.

**Cause.** Flats are judged by each other, before any projection is there. Such a flat is 7% dimmer than the others, and level to within 2%. Good scans have
beams that decay by 60% and wander by more than 2% between their flats. So no limit on the flats alone can drop the one and keep the others.

**Fix.** The check compares them with the projections, in `check/mixups.py`. A flat shows the sample if it is as dim as the first or the last views, and also
holds the pattern by which those differ from the bright flats. The row with the most contrast must agree. The report names those flats.
Refusing such a file [was undone](sound-flats-refused-as-mixed-up.md). No slice changes its bytes.

**A wrong guess.** Holding most of the pattern is not enough. Closing flats share the beam's moved stripes with the last views, and 10 of 40 sound scans were refused whose beam
also fell by just what the sample takes. Now nothing but noise may be left of the pattern, and it must not have grown much since the first views.

**Counts** are in [the manual](../../../docs/reruns.md#bad-frames-that-are-not-noticed). Before, none of those that are now named had a warning.
The 690 scans of `experiments.checks` with seeds 7000 to 7004 have the findings that they had.

**Cost.** One of 50 sound scans with that coincidence has the finding. Each checked row's answer has about 20 more bytes, and the check bins every flat instead of ten.

**[A limit](../../limits-of-the-inputs.md).** The flats are used, with only the warning. A sample whose pattern is lost in the noise cannot be told from a
beam that fell.

**Tests.** `tests/engine/test_mixups.py`, and `test_mixed_up_frames_are_named_until_they_are_skipped_and_a_stream_is_told` in `tests/system/test_report.py`.
