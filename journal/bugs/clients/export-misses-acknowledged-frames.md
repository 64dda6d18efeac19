# An export left out frames that had just been acknowledged

Found by a model testing the clients from outside. Script: `clients/export_misses_acknowledged_frames`.

**How it showed.** Right after a stalled scan's last frames were sent, `export_frames` called them missing, and `export_slices` called the scan stalled.

**Cause.** A status may trail acknowledgements by 2 s, and exports took one as final.

**Fix.** For a stalled scan they first ask for a missing frame, which makes the leader look, as a resumed `submit` does.

**Cost.** A few more requests at the start of an export of a stalled scan.

**Test.** `test_an_export_has_frames_that_the_status_does_not_count_yet`, in `tests/export/test_vouching.py`.
