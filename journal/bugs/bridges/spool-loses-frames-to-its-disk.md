# A bridge let frames go when its disk failed for a moment

Found on 0.7.0 by a model that tested the bridges from outside. The tests are in `tests/bridges/test_delivery.py` and `test_spool.py`.

| Script in `bridges/` | How it showed | Cause | Fix |
|---|---|---|---|
| `spool_deleted_on_read_error` | 436 sound files were unlinked unsent | Any `OSError` counted as a lost frame | The file stays and is tried again. A damaged one moves to `aside/damaged` |
| `aside_dropped_below_one_gib` | Frames for `aside/` were nowhere | A TIFF needed 1 GiB free, and a frame in memory was released when that failed | It needs the spool's 256 MiB. The frame stays held, unless the disk takes nothing and memory runs out |
| `stalled_spool_disk_stops_delivery` | Frames were lost beside an idle cluster | A new scan waited for the state's sync without limit | It waits for 0.5 s, and spilling has its own threads |
| `lost_leading_flats_stall_scan`, `pva_kill_loses_frames_unlisted` | After a kill, waiting frames were not listed, and were still declared | Nothing compared them with the files | The start counts them as lost, and the scan does without |
| `saved_frames_listed_as_lost` | Saved frames were listed as lost | A clean stop cleared the spool's one mark of a crash | Each scan has its own |
| `pva_memory_limit_exceeded` | Up to 1 GiB beyond `--memory-mb` | The queue behind a waiting frame had a fixed bound | The real queue is measured, and may have an eighth of the limit |

The first try at the last one only lowered the bound, which assumed a full queue of 1,024. Bursts that the disk would have taken were then lost at once, as an
existing test showed. Measuring also lets frames of over 1 MiB wait, which they never could. The cost is that eighth of the memory.
