# Closing flats held up the report, and filled the workers' memory

**Found by** a model that traced an ordinary scan's last frame.

**How it showed.** The last fetch seemed to take 0.16 s. Such a scan also had no report until its end, and a worker with a checked row held all its bands of all frames, outside any budget.

**Cause.** The check took frames by position, and closing flats have positions before the projections.

**Fix.** It judges by the opening flats, and corrects its lines once the closing ones are in. Of a frame that must wait, it keeps only the checked rows.

**Test.** `test_closing_flats_hold_up_no_early_answer_and_the_last_is_that_of_a_file` in `tests/worker/test_checking.py`.
