# Sound flats were refused as showing the sample, and the advice made slices worse

A regression from [an earlier fix](flats-show-a-faint-sample.md). A model testing that from outside found it, with the scripts `settling_beam_refused_as_mixed_up` and `lent_flats_refused_with_wrong_skips`.

**How it showed.** The beam settled after the opening flats, before a faint sample. The closing flats, which matched the projections, were refused. Skipping them as advised doubled the error. Also, `submit --flats-from` refused borrowed flats by wrong numbers, since it checks only a few of them.

**Cause.** Flats in the settled beam are dimmer than the first ones, and share a pattern with the views. So do flats that show the sample.

**Fix.** The refusal is undone. The finding names both readings, and advises the skip only if the sample is seen in those flats. It also needs the flats to be no further from the mean view than views are. Borrowed flats get the cluster's finding, with the lender's numbers.

**Failed attempts.** That further test cut the false alarms in 50 settled beams from 30 to 12 (seeds 1000 on), and kept all 44 true ones. With new seeds (2000 on) they fell from 30 to 10, and all 39 were kept. Requiring the flats to be nearer to one view than other views are removed no more. No test can remove them all: a changed beam before a sample that is too faint to see gives the same frames as a round sample in a steady beam.

**Of the same kind.** One sound scan in 1,400 was refused for leading flats, when a sample swung into view and one row of four found that sudden. Half of the rows that show about as much must now agree. Of 200 scans with leading flats, 199 are refused, as before.

**Cost.** Flats that do show a faint sample are used, with a warning, as in a stream.

**Still open.** The false findings, in `tests/known_issues/test_science.py`.

**Tests.** The second and third in `tests/engine/test_mixups.py`, and `test_mixed_up_frames_are_named_until_they_are_skipped_and_a_stream_is_told` in `tests/system/test_report.py`.
