# Two statuses hid what a scan was doing

## A re-run of a stalled series with a gap

**Found by** a model testing the commands from outside. The re-run said that it had 0 s left, with no warning, for as long as its series lacked one projection.

**Cause.** Volumes counted as due by the number of saved projections, as if those had no gap. Only the forecast corrected that.

**Fix.** The series itself now counts no volume as due once its frames have stopped and none is whole. **Test.** `test_a_rerun_of_a_stalled_series_says_what_it_waits_for`.

## Resumed scans in a list

**Found by** a model testing the leader from outside. When 900 stalled scans each got a frame, lists called some of them stalled for 10 s. On three cores that lasted for 33 s.

**Cause.** A list takes a stalled scan's status from its header, which changes only once the leader has loaded the scan. With hundreds of scans running, it loads about 25 a second.

**Fix.** A scan whose new frame the leader has heard of is listed as `acquiring`. Its count of frames in a list still waits for the loading, which a request for its own status does at once.

**Failed attempt.** Lists loaded such scans themselves, and the leader loaded sixteen at a time. The last was ready after 38 s for 41, since the leader's core was full, and listing all 900 took 23 s.

**Test.** `test_a_list_calls_no_scan_stalled_that_has_a_new_frame_and_waits_to_be_loaded`.
