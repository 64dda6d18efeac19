# Leads on the connectors

Models that tested the bridges, `--follow` and `watch` of 0.9.0 from outside left these untried.

| Lead | Outcome |
|---|---|
| A scan that a power cut emptied stays in the spool | Shown, and [fixed](bugs/bridges/power-cut-takes-five-seconds.md) |
| The driver discards the first projection | It has two readings, and is [now listed](bugs/bridges/ignored-trigger-among-uneven-stamps.md) |
| A frame is published twice | [Fixed](bugs/bridges/pva-frames-out-of-order.md) |
| Live view fills the spool's disk | Shown, and [fixed](bugs/bridges/live-view-fills-the-spool.md) |
| Closing flats after an invalid series, or in short series | Shown, and [fixed](bugs/bridges/dectris-closing-flats-go-astray.md) |
| `deliver` lends flats across groups | Shown, and [fixed](bugs/engine/deliver-lends-across-groups.md) |
| `--scans N` in an outage | Shown, and [fixed](bugs/bridges/scans-option-runs-on-in-an-outage.md) |
| A burst of first frames gets a scan refused | No bug. A simulated leader refused only series at 10,000 frames a second or more, and accepted them without a deadline, which the bridge asks for next |
| A renamed folder leaves a stalled scan | Shown, and [fixed](bugs/files/follower-cannot-rejoin.md) |
| A file that is emptied under `submit` gives zeros | [Fixed](bugs/files/two-acquisitions-in-one-file.md) |
| `--follow` watches only a master file, and a growing log keeps it waiting | [Fixed](bugs/files/running-scan-taken-for-finished.md). `test_only_the_scans_own_files_show_that_its_writer_is_alive` shows both |
| The last TIFF's time changes after it was read | No longer possible, since the final check asks the cluster for nothing. `test_new_times_alone_do_not_stop_a_followed_folder` shows it |
| Frames are written again in an SWMR file | [Fixed](bugs/files/two-acquisitions-in-one-file.md). The random writers' "mended frame" shows it |
| `--heights-mm` refuses scans with air above and below | [Fixed](bugs/clients/stack-trusts-empty-overlaps.md). `test_only_an_overlap_that_changes_with_height_shows_the_direction` shows it |
| `watch --export 'out/{name}'` fails for `pin.nxs.h5` | Shown, and [fixed](bugs/files/watch-beside-other-commands.md) |
