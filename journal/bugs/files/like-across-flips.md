# `--like` passes a flipped scan's centre to an unflipped one

Found by a model testing the fixes for flips from outside. **It is open**, and 0.11.0 has it too.

**How it showed.** An NXtomo file with `x_flipped` was tuned with a centre. The same camera's unflipped frames, sent `--like` it, got that centre unmirrored. The report doubted the centre, but the command exited with 0. `--center-from` refuses the same.

**Cause.** `--like` and a saved recipe become plain settings before the new scan is known, and its flips with it.

**No fix was tried.** The flips would have to travel with the settings as far as `upright`, as they do for the files of shifts and lenses, and reach the bridges too.

**Test.** `tests/known_issues/test_settings.py`, which is expected to fail.
