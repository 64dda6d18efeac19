# Shuffled angles passed behind a wide sample that lets a few counts through

A regression from [the fix of good scans that were blamed](../files/good-scans-blamed-for-their-angles.md). A model testing that fix from outside found it.

**Cause.** That fix counts starved noise eightfold, and a row tells on the angles only if it varies by ten times its noise. Also, with shuffled angles the removal of
outliers replaces sound pixels with those of unrelated views.

**Fix.** A dense row that does not seem to vary gets a second look, in `starved_views`. Its raw lines get their mean light added, which tames the logarithm. The noise is taken to be
the change from one frame to the next. That is an upper bound whatever the angles are, so it needs no model. Only disorder and a short arc are judged so.

**Failed attempts.** Adding light to every starved row and dropping the factor refused 13 of 80 good scans, since the patches stay as large beside the finest detail.
A margin of 2 instead of 10 refused 3 of 20. Without taking out a slow trend, golden steps in a drifting beam passed for shuffled in 4 of 20, and taking out the beam's two main patterns left 1 of 30.

**Counts**, of wide samples with line integrals of 0.45 to 1 times the logarithm of the counts, and seeds 100 to 129. The choice of the trend and of raw lines came after a first look at these seeds.

| Scans | 0.7.0 | Before | Now |
|---|---|---|---|
| 30 shuffled: refused | 28 | 20 | 30 |
| 30 in radians: refused | 29 | 21 | 30 |
| 30 with files sorted by name: with a finding | 27 | 13 | 13 |
| 30 half turns declared as full: with a finding | 12 | 4 | 4 |
| 360 good ones, also round, in drifting beams, with spots or golden steps: refused | 169 | 0 | 0 |

**Cost.** A dense row that does not vary is binned and compared twice.

**Frames out of order.** The third and fourth rows were a regression still. There most steps are sound, so their median shows the noise, and `starved_jump` looks for a step of twelve times that. It gives only the warning `motion`.
White spots made jumps too: clipping them left 5 new false alarms in 20 scans, and a running median or a trimmed mean did no better. Frames with a spot are now passed over. These counts are for new seeds, 300 to 319:

| 20 scans each, with a finding | 0.7.0 | Before | Now |
|---|---|---|---|
| Files sorted by name | 17 | 9 | 16 |
| Half a turn declared as a full one | 8 | 3 | 12 |
| A full turn declared as half | 10 | 7 | 7 |
| Eleven kinds of good ones, 220 in all | | 2 | 2 |

A model testing that from outside got a false jump from dense fins, whose gaps flash when they are seen edge on (`dense_fins_blamed`). The steps around a jump must now be ordinary ones.
With new seeds, that cut such rows from 13 of 120 to 1, and left the first three rows above as they are. `test_gaps_that_flash_between_dense_fins_are_no_jump` shows it.

That one false warning, and one more binning of each dense row, are the cost.

**[A limit](../../limits-of-the-inputs.md).** A full turn that is declared as half has no jump, and rows whose steps are mostly noise show none. 0.7.0 named a few more, but it also refused half of the good ones.

**Tests.** `test_wrong_angles_are_refused_behind_a_wide_sample_that_lets_few_counts_through` and the three after it, in `tests/engine/test_check.py`.
