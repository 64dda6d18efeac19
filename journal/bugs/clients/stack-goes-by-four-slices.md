# `export --stack` went by four slices of an overlap

The project had admitted that noise hides a wrong height. Models testing exports from outside found the other cases. Each export ended with status 0.

**How it showed.** A wrong height was kept if the scans were very noisy, or plain in the overlap's middle. Two unrelated grains swapped the scans. Rings moved a right offset by whole periods of a string of beads, or moved air sideways.

**Cause.** Only four slices were matched. Evidence of a height could then come from others, which were never matched.

**Fix.** `export/whole_overlap.py` compares every slice of the overlap, at 64, 32 and 16 pixels and without its rings. Another offset wins if it fits better beyond the noise, lies in a valley, and both scans change alike there.
A difference that lasts from one run of slices to the next is refused. A sample that repeats keeps its given valley.

| Given offset, for `python -m experiments.stacks 0 350` | Wrong before | Wrong now | Of those, now right | Now refused |
|---|---|---|---|---|
| True, 350 pairs | 0 | 0 | | |
| 3 slices off, 210 pairs | 80 | 34 | 37 | 9 |
| 6 off | 69 | 25 | 23 | 21 |
| 18 off | 68 | 32 | 0 | 36 |

The rules were tuned on these pairs, which have 6 to 20,000 photons a pixel. None that was right got worse. Eight with true offsets are refused, as before.
Of the wrong ones that were looked at, most have no grain in their overlap, or under 50 photons.

**Wrong guesses.** A smaller mismatch alone refused air with rings, since an offset can win by leaving out a bad row. Aligning the means of all slices misaligned other grains.

**Cost.** Each overlap is read once more, with 14 slices on each side.

**Still open.** Tiny details do not refute an offset that is over 12 slices off, since a beam whose energy changes with the row makes as large a difference. No real stack has been tried.
Refusing differences down to 1e-4 of the variance, in place of 0.01, was tried on 120 pairs. Of the 13 that were joined 18 slices off, 8 still were, and one more true offset was refused. It was dropped.

**Tests.** The last six in `tests/export/test_stacks.py`.
