# Partly blocked views and some runs of flats were summed

Admitted in the manual's limits, and listed by a model that collected the open bugs.

**How it showed.** Slices were over a tenth off if a shutter hid part of ten views, if 36 flats led a stream, or if flats came after the sample had once been out of view.

**Cause.** A line was judged by its level and contrast alone, and the first 64 by their majority.

**Fix.** A sample that turns by small steps cannot jump. `native/judge.c` keeps the last good line's 16 parts, and how fast they change. It leaves out a run that begins with a jump, for a sixth of the scan at most.
`opening.py` does the same for flats that outvote the opening. Unlike [the earlier attempt](many-flats-among-projections.md), the few lines after them get no say over the rest of the scan.
Scans of `fourier-8` keep their bytes, and so do those with a step of over 2.1 degrees.

| Of 420 rows (`python -m experiments.checks.jumps --seeds 70 --first-seed 700`) | Just the bad ones left out, before | Now | Good ones left out |
|---|---|---|---|
| Partly blocked | 0 | 374 | 0 |
| 33 to 59 leading flats | 0 | 330 | 0 |
| Flats after the sample was out of view | 0 | 420 | 0 |

No verdict changed in 7,046 rows of sound scans of new seeds, and no slice in 393 bands and crops of the tooth and the pin. Those ran before the rules were narrowed, as below.

**Wrong guesses.** The sample of a half acquisition first passed for a shutter after leading flats, so a blocker needs a sharp edge.
A model testing from outside showed a sound, thin sheet that lost 60 projections as it turned edge on. A jump must now be five times the steps on both sides of it, and a blocker must reach an end of the row. None of 4,000 such sheets loses a projection to these rules.

## What is left

- **Flats that show a faint sample.** An engine could judge them by each row's first 64 projections. The report's rule, so limited, marked them in 75 of 120 rows, but also in 74 of 240 rows of sound scans whose beam had changed.
  [Some of those have the very same counts](../../limits-of-the-inputs.md), so it was not built.
- **Longer runs of leading flats in a stream**, and views that are blocked slowly or slightly. The report names them.
- **A scan's only flat or dark.** No other can stand in. A flat that is a projection now gets a finding. A dark that is a flat or a projection got warnings already.

**Cost.** Each line is compared with the last one. That was not timed.

**Tests.** `tests/engine/test_jumps.py`, and `test_random_scans_with_leading_flats_and_blocked_views` for the order of arrival.
