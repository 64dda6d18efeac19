# A series that was stopped early gave no volume

Found by a model testing the bridges from outside, with `series_stopped_early_awaits_closing_flats`.

**How it showed.** With closing flats planned, the series stalled with none of its volumes.

**Cause.** They got their slots when the series was declared, and every volume needs every flat. An aborted scan takes none.

**Fix.** A series that has leading flats or darks is declared with those alone. Closing ones are kept as TIFFs in `aside/closing`, and count as no loss. Its volumes now also turn final while it runs.
Holding the series in the spool until its end would have kept them in use, but given no live volumes.

**Cost.** A whole series no longer averages its closing flats in. That cost is needed: a final volume cannot change, so one that turns final during the series cannot use later flats. A series that was declared before the upgrade still stalls if it is stopped.

**If all of a kind come last,** and the series is stopped without them, they were never taken. No bridge can give its true volumes, and a dark level of zero is [a wrong answer](../engine/unfitting-darks-taken-as-zero.md).
The log had said "Its whole volumes turn final". It now gives the re-run that takes another scan's flats and darks, and a test in `tests/bridges/test_stranding.py` follows that advice.
With `--flats-from previous` or `--darks-from previous`, the user has said whose frames stand in. The bridge then copies those into the empty slots, in turn if they are fewer, and the series completes. Its notes say that this may have happened.
With neither, the series still stalls, which is a known issue. `--flat-value` could stand in for flats, which was not tried. Nothing can for darks.
Keeping such a series in the spool until its end was not chosen, since its frames would have one copy for all that time.

**Tests.** The last two of `tests/bridges/test_windows.py`.
