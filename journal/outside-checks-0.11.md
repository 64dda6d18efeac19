# Outside checks of 0.11.0

## Senders and frames

A model that had not written [acquisitions](acquisitions.md) or [the wait for receipts](bug-slow-disks-skip-receipts-and-marks.md) checked both.

| Found | Cause | Fix |
|---|---|---|
| Two files that begin alike both got frames into one scan, and both were refused. `test_of_two_files_that_start_together_one_gets_the_whole_scan` failed in 4 of 40 runs | They had one name. Before, the second had waited for the first to fall silent | A finished file's name also covers its last frame of each kind. It takes over the name of a file that ends otherwise only once the scan has stalled. None of 40 runs failed |
| All files with a blank first projection were one acquisition. A blank also let a file take over any program's scan, and hid a retake from `--follow` until its end | A blank was taken as evidence | The first projection that is not blank counts |

A digest of the whole file would tell any two apart, but would read each file twice before its first frame goes. So files that differ only in the middle still share a name. They can spoil a scan that both are sent to at once, but cannot complete it.
