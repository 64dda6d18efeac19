# A delivered frame was called lost, since its file was erased late

`test_random_disk_errors_and_refusals_cost_no_spooled_frame[1]` failed once on a busy machine. A start of the bridge exited with 3, over a held frame whose file was gone.

**Verdict: no frame was lost.** The report was false.

**Reproduction.** 40 runs of 0.8.0 on two cores beside six busy loops all passed. With every `unlink` held up for 0.3 s, two runs of two failed with that status and message.
Their logs show one start that ends with "Of 48 frames: 48 saved", and the next with "5 frames of unknown place", "Cannot read the held frame" and "2 lost".
With the status ignored, every slice of the three scans had the reference's bytes. The log of the first failure was not at hand, so the match rests on its symptoms.

**Cause.** The file of an acknowledged frame was handed to a thread to be erased, and nothing waited for that. The bridge gave up the spool's lock meanwhile.
The next start listed the file, found no place for it in the state, and took it for what a crash had left. When it came to set the frame aside, the thread had erased the file.
The test runs its starts in one process, so the gap between them is short. Between real processes the same race needs a very slow disk. But a kill or a failed `unlink`
left such a file too, and the next start then filled `aside/crash` with frames that the cluster had.

**Fix.** A stop waits until released files are gone, also those that were still being written. And the state lists released frames until their files are gone,
so the next start erases what is left, on that proof. Taking every unlisted file with an old serial number for released would need no list, but would erase on a guess.

**Tests.** `test_the_file_of_a_saved_frame_that_outlives_its_bridge_is_no_loss` in `tests/bridges/test_delivery.py`, and `test_a_flush_waits_until_a_released_frames_file_is_gone`
in `tests/bridges/test_spool.py`. The test that found it is unchanged.
