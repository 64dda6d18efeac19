# A scan that never got its flats could not export its frames

Found by a model testing the clients from outside. Script: `clients/frames_without_flats_refused`.

A scan that took its flats last, and was cut short before them, refused `export --frames`. So its acknowledged projections could be had only one at a time.

The file records the scan's settings, and those must have flats or a level that stands in for them. The export now writes the other frames with neither.
`reconstruct` and `submit` then ask for `--flats`, as for any file without them. Writing a level of 1 would have given wrong slices in silence.

**Cost.** Such a file cannot be reconstructed without `--flats` or `--flat-value`.

Test: `test_a_scan_whose_flats_never_came_gives_its_other_frames_and_no_made_up_flat` in `tests/export/test_frames.py`.
