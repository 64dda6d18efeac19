# A centre behind stripes or a furnace was wrong with no doubt

Admitted in [beamline-troubles.md](../../beamline-troubles.md), and listed by a model that collected the open bugs.

**How it showed.** Round or faint samples behind something that stands still got centres 1 to 13 columns off, with no doubt. The report named such centres too.

**Cause.** There were two. The turning part of the views gave the right centre, but was allowed to differ by the rim's movement in the missing step, up to
3 columns. And where nothing turns, a doubt needed a second match that differed, although a stripe on the sample's edge draws every match alike.

**Fix.** It is a doubt if what turns is 0.6 columns away while something stands still. It is also one if nothing turns, and over 1% of the picture, and three times
what differs between the sides, has no mirror image. The report names no centre from such a row. No centre changes, so no slice does.

| 360 new round or faint scans behind stripes or a furnace (seeds 5000 to 5059) | Before | Now |
|---|---|---|
| **Wrong, with no doubt** | 5 | 0 |
| Wrong, with a doubt | 11 | 16 |
| Right, with a doubt | 86 | 139 |

Of 267 good and troubled scans of all kinds, 7 more right centres are doubted, all behind stripes or a furnace.

**Cost.** More right centres are doubted: 53 more of those 360, and 7 of those 267. The report names no centre from such rows.

**Tests.** `test_a_centre_behind_stripes_is_right_or_doubted` and the one after it, in `tests/engine/test_check.py`.
