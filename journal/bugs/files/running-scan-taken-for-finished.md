# A running scan was taken for a finished one

Found by a model testing the unattended commands from outside. Its scripts: `follow_ends_a_running_scan`, `watch_ignores_linked_data_files`, `watch_exports_part_of_a_paused_scan`, `watch_mixes_a_retaken_folder`, `watch_is_late_with_a_dead_last_row`.

**How it showed.** `submit --follow` sent the unfilled half of a step scan as zeros. `watch` exported half a scan whose linked file was still growing, 200 of 360 projections after a pause, and five mixtures of a folder that was being overwritten.

**Cause.** There were three rules for a scan's end. One asked for no rest, one took half a turn for a whole scan, and none looked beyond the named file. Old TIFFs counted as a new scan's frames.

**Fix.** `GrowingScan.rest_s` is the one rule, and [the manual](../../../docs/files.md#when-a-scan-has-ended) gives it. The HDF5 reader notes each file that it reaches or misses, and an attempt hands those to the watcher. Walking all links of a file was not chosen, since one to another scan's data would keep it waiting.

A folder's pauses come from its files' times. A half-overwritten one thus shows the time between the two acquisitions as a pause, which vanishes once the last file is replaced. It is not followed while its first projection is newer than its last. A file that begins with other frames than its earlier scan, but ends with the same, waits for `--quiet-s`.

A TIFF that ends in zeros now counts its 2 s from its own time, and not from each attempt's first sight of it.

**Cost.** A followed scan ends at least 2 s later. `watch` now waits for `--quiet-s` if a closed file can grow and has no plan, lacks its `theta`, or ends in darks of zeros. A retake that is given up half way leaves a folder that is itself a mixture, and that is sent as `submit` would send it.

**Tests.** `tests/sources/test_endings.py`, `tests/system/test_random_writers.py`, and `test_a_change_of_a_linked_file_is_noticed`.

**What no rule can see.** Files whose writer has paused are the same, byte for byte, as those of a writer that has ended there. So a pause beyond `--quiet-s`, or beyond the rest after the planned end, passes for the end, and `watch` sends the grown files again.
More frames within that time cancel a followed scan, as `test_a_folder_that_goes_on_after_its_planned_end_does_not_turn_final` shows.
