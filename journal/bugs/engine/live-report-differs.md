# A live scan's report was not that of `reconstruct`

Found by a model testing the control plane from outside. Scripts: `control/report_stale_after_blank_frames` and `control/report_depends_on_when_task_began`.

**After frames of zeros**, a complete scan kept an early report that had been made with them. The coordinator kept the answer with the most projections, and skipping
makes those fewer. An answer now says how many frames were skipped, and that counts first.

**Without a centre**, a task that began after the search checked its rows with the centre that was found, and an earlier one without. The check now always has the declared one.

**Cost.** Each row's answer has one more number. A late task no longer has the found centre to check its rows with.

**Tests.** `test_an_answer_from_before_frames_of_zeros_were_skipped_gives_way` and the one before it, in `tests/worker/test_checking.py`.
