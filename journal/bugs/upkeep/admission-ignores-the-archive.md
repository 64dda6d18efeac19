# Re-runs from a slow archive were late, and one that needed a lost frame never ended

The manual of 0.7.0 admitted both. A model that listed the open bugs wrote the test for the first.

## A slow archive

**Cause.** Admission knew nothing of the archive. It accepted a re-run just after the same one had missed its deadline.

**Fix.** `ArchiveSpeed` divides what re-runs have fetched by the time in which most of their workers had nothing to add, while neither the link nor the stores were busy. A re-run is refused
if the reading that is left for it, and for those ahead of it, does not fit its deadline. The archive is no part of the fluid forecast: a slow re-run would seem to hold all its memory for long, and keep live scans out.

**Wrong guess.** I first believed one reading of 5 s. An archive that took that long to mount then counted as very slow, however quick it was afterwards. It now takes two in a row.

**Left.** The first re-run that a leader accepts from the archive meets no reading, and neither does one long after the last. `test_the_first_rerun_from_a_slow_archive_is_not_late` is expected to fail. These were weighed, and not built:

| Option | Why not |
|---|---|
| Take an unread archive for one spinning disk | A Kestrel re-run from a fast one would be refused though it fits, and a refused one measures nothing |
| Time the reading back after archiving | It may come from the page cache, and reads whole files in turn, where workers read thin bands at once |
| Take an unread archive for very slow | The test's gives half a frame a second. No rate refuses that re-run and accepts any other |
| Probe before answering | It has the same trouble with the cache, and a refusal must come within a second |

**Cost.** A reading from a small re-run, which keeps few reads under way, can refuse a large one that would have fitted. It doubles every five minutes, and a re-run with a longer deadline renews it.

## Frames that cannot be read

**Cause.** A re-run was refused if frames were known to be lost, but one that met the loss itself tried for ever, and kept its original from being deleted.

**Fix.** A blocked re-run fails once a frame that it uses is known to be lost, and names that frame. One whose archive is only out of reach still waits. That is no bug:
every scan must finish once the faults have healed, and failing it after some time would break that.

**Cost.** If the frame is put back later, the re-run must be asked for again.

**Tests.** `tests/coordinator/test_archive_reruns.py`, and the end of `test_a_rerun_with_one_damaged_frame_holds_up_no_other_scan` in `tests/system/test_archive_faults.py`.

## The probe

Giving the first re-run no deadline only restated the bug, so 0.9.0 probes after all (`coordinator/archive_timer.py`). Both objections in the table were wrong.
The frames are drawn at random from the re-run's own, so a cache helps the probe as much as it will help the workers. And a request need not wait: after 0.7 s it gets 503, which clients repeat.
All stores read for 0.25 s on all their archive threads. A slow reading is taken again, since it may only have woken the archive. Admission goes by the lower of the probe and the traffic.
An archive that gives nothing has a fault and not a speed, so the re-run is accepted and waits, as in 0.8.0. It raises the alarm if it is late.
