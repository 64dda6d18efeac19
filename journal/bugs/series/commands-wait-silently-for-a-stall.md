# Commands waited for a stalled series without a word

**Found by** a model testing the commands from outside. `rerun` of a stalled series, and `export` of that re-run, printed nothing for as long as they were left.

**Cause.** A re-run follows its series, and is not stalled itself. Its status says what it waits for, but the commands printed warnings only at their end.

**Fix.** `rerun`, `sweep` and `export` print that warning within about 2 s, and go on once the series does.
Ending them was not chosen. A new re-run has that warning for a moment even if its volumes can be made.

**Test.** `test_commands_say_that_their_rerun_waits_for_a_stalled_series`.
