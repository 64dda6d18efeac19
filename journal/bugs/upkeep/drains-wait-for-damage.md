# Drains waited for damaged data, a failing disk or the archive

**Found by** a model that wrote a failing test for each known issue, and one that tested the operator's tools from outside (`drain_waits_for_the_archive`).

| How it showed | Cause | Fix |
|---|---|---|
| A drain never ended beside a frame with no sound copy, or a scan with no manifest | Nothing may drop those copies, and nothing moved them | They are copied as they are, with zeros for unreadable pages, until two staying machines have them. The store keeps its own, which no longer count |
| Nor on a disk that failed drops with another error than "read-only" | Only that error made it stop listing them | Any error but a shortage does. They are listed again after a rest, which doubles up to an hour |
| Nor if archiving was asked for meanwhile, and was held up | The drain went by the header that it had first read | It reads the header again |

The first fix missed the torn write of a stalled scan, which has no record, and scans that cannot be loaded. Those raised no alarm either, and now count as unreachable.
A model testing the fix from outside showed both (`torn_frame_blocks_drain`, `unloadable_scan_is_all_well`).

Dropping the damaged copy was rejected: most of its rows are sound, and a bad sector may be read another day. Keeping the remains in a file of their own was too, since no later drain would move that.

**Cost.** A third or fourth damaged copy, until the frame is mended or its scan deleted.

**Tests.** The last two in `tests/system/test_loss.py` and in `tests/store/test_failing_disks.py`, those about drains in `tests/coordinator/test_upkeep.py`, and the last in `tests/system/test_kept_data.py`.
