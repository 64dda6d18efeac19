# A series that was stopped early gave no volume

Found by a model testing the bridges from outside, with `series_stopped_early_awaits_closing_flats`.

**How it showed.** With closing flats planned, the series stalled with none of its volumes.

**Cause.** They got their slots when the series was declared, and every volume needs every flat. An aborted scan takes none.

**Fix.** A series that has leading flats or darks is declared with those alone. Closing ones are kept as TIFFs in `aside/closing`, and count as no loss. Its volumes now also turn final while it runs.
Holding the series in the spool until its end would have kept them in use, but given no live volumes.

**Cost.** A whole series no longer averages its closing flats in. One with only closing flats or darks still stalls if it is stopped, and so does one that was declared before the upgrade.

**Tests.** The last two of `tests/bridges/test_windows.py`.
