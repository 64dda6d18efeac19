# `--turn` joined two time steps across a pause

Found by a model testing the engine from outside. Script: `science/turn_joins_time_steps_after_a_pause`.

**How it showed.** With half a turn recorded every 540 degrees, `--turn 0` blended two time steps with no word, and `--turn 2` was refused.

**Cause.** `selection.turns` folded every step into -180 to 180, which suits only angles that wrap. A pause of 360.5 became a step of 0.5.

**Fix.** In a list that spans over a turn, a step forwards of over 180 degrees ends a turn. Stored scans hold `turn` as a number, and must keep their
projections, so that setting still counts by the old rule. Where the two rules differ, `ScanSettings.changed`, which flags and re-runs go through, gives
`pick_projections` instead, and a new scan that declares such a `turn` itself is refused with the projections to pick. So no version was needed.

A model testing the fix from outside found that exported frames of an old scan were read by the new rule, and that its re-runs were refused. A `turn` that is
inherited from a file or a scan now keeps its projections.

A second model testing from outside showed that giving the angles again still changed the time step (`rerun_with_angles_changes_time_step`).
New angles that make an inherited turn ambiguous are now refused, until the turn or the pick is given too.

**Left as it is.** A pause of under half a turn cannot be told from lost frames, so a turn then ends after 360 degrees, as documented.

**Cost.** A new scan that declares such a `turn` is refused, and so are new angles that make an inherited one ambiguous. Two rules for counting turns stay in the code.

**Tests.** `test_a_turn_after_a_pause_is_its_time_step` and `test_a_stored_turn_keeps_its_projections` in `tests/engine/test_selection.py`.
