# A retake in place kept some of the old frames

**Found by** a model testing the connectors from outside.

| How it showed | Cause | Fix |
|---|---|---|
| `--follow` and `watch` ended in the pause before a retake's closing flats, and used the old ones. Slices were off by 11% of the peak | Only projections were searched for signs of a retake. Flats from long before them passed for the morning's, and made no pause | Every kind of frame is searched. In a retake, old flats make a pause like any other frame |
| `--follow` completed 40 new and 80 old projections of a Dectris master | Only the times of TIFF files counted | Those of data files count too, if they show a retake |
| `watch` filled the places of a retake's ten lost files with the old ones | It compared only the last projection with the earlier scan's | It also compares the oldest |

The times show a retake if the first frame of a kind is newer than its last, or was seen to be. So does a folder that got its last file before its first projection was written.

**Not chosen.** Counting all old flats as a pause needs no evidence, but would add a minute to every scan whose flats were taken before the sample was aligned.

A model that tested this fix found four faults in it.

| How it showed | Fix |
|---|---|
| Sound files that were copied out of order waited a minute, if their flats were old | Old flats make no longer pause than the time by which the files are out of order |
| `watch` still took old flats that all come last, if files arrived by renaming or a log was added | It waits while a folder has new projections and the earlier scan's last flat or dark |
| `--follow` mixed data files that came further apart than `--quiet-s` | It refuses them if their master was written after the old ones and before the new. Refusing any that are out of order had once refused sound copies |
| `--follow` filled a retake's gaps with old files | It refuses a folder in which most projections were written in order, and the others well before the first |

Another model then found that a copy in the folder's own order can put a master between its data files, so that `watch` never sent a sound scan. One TIFF that was restored with its old time did the same. `watch` no longer applies those two rules, since it has the earlier scan's frames to go by.
It also refuses a retake that lost its first projection, and `--follow` allows for files that end a few places out of order.

## A retake that lost its first projections

By the projections' times alone, that is a scan which paused. Refusing every early pause would have refused sound scans after a beam dump, so two other facts decide.

| Fact | Why no single scan gives it |
|---|---|
| The later files are newer than their folder | They were written over files that were already there |
| The first of all the flats and darks was written in the gap | A scan takes those before its first projection, or after many |

The first also lets a `watch` that never sent the earlier acquisition notice other lost frames.

## Copies and mended frames

`--follow` refused a copy that put a master between its data files. It now lists the folder when it starts. If the first projection's file comes later, nothing was there to be retaken, and the times do not count.
`watch` refused a sent folder with two mended frames. It now wants three new ones among the first few, or the very two that a retake would begin with.

**Not chosen.** Letting a finished copy pass if none of its files was overwritten, or if its gaps are under `--quiet-s`. A retake that renames its files into place has the same times, so either would trade a refusal for a wrong answer.

**Cost.** A retake in place that keeps its old flats waits for `--quiet-s`. `--follow` refuses such a copy as ambiguous if that had ended before it started, and plain `submit` sends it. Data files that are copied in reverse, 10 s apart, wait for `--quiet-s`.

**What no rule can see.** If a retake replaces its files by renaming and takes all its flats last, a follower that starts in the pause before those sees a scan with the morning's flats.
If such a retake loses its first projection, its folder has the very times of a scan that paused: the expected failure and the test of a pause differ in nothing else. A `watch` that never sent the first acquisition also cannot tell slow data files of a retake from copies.

**Tests.** Those on retakes and half replaced data files in `tests/sources/test_endings.py`, `tests/detector/test_copied_files.py`,
`test_a_retake_that_lost_frames_does_not_get_the_old_ones_in_their_places` and `test_a_retake_that_has_not_yet_replaced_its_only_flats_is_not_sent_at_once`.
