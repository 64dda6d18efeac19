# The pvAccess bridge dropped scans as live view, and gave live view slots

Found on 0.7.0 by a model that tested the bridges from outside. Its scripts are `bridges/pva_scan_dropped_as_live_view`,
`pva_restart_drops_next_projections`, `pva_rest_of_scan_dropped`, `pva_delayed_frames_dropped`, `pva_unknown_label_dropped`,
`pva_frames_without_plan_dropped`, `pva_old_angles_after_live_view`, `pva_next_scans_angles_after_pause`,
`pva_slow_steps_shifted_by_live_view`, `pva_live_view_used_as_references`, `pva_live_view_completes_closing_flats`,
`pva_proved_projections_set_aside` and `pva_live_view_fills_aside`.

## How it showed

Whole scans were nowhere, often with "no loss" and exit status 0. Others were complete, with the angles of the scan before or after,
or with live view as their projections or flats. Most needed only plain use.

## The cause

The sequencer guessed that a run of frames was live view: if it was too long, had no flats ahead of it, or was read after `Done`.
Its guesses outlived tomoscan's next start, and so did the plan of the run's first frame. And it took tomoscan's variables as they were
when it got round to a frame.

## The fix

- `timeline.py` says what tomoscan said when a frame was taken. Each event is known only within a span of the bridge's clock. A frame's
  span reaches from its stamp, moved by the least delay seen, to its arrival. A change's span reaches from the last answered read of `StartScan`
  to its arrival, and its own stamp narrows that. So neither clock need be right, and a stalled link makes doubt, not error.
- Only a frame whose whole span is idle is dropped, in one function. Without tomoscan nothing is.
- `origin.py` proves where an acquisition began, and `acquisition.py` where it ended. Closing flats and darks need the same proof as projections.
- The buffer counts each frame's one fate. A frame that has none, and is not in the spool, is lost, and the exit status says so.

The rule is smaller, but the code is not: `pva/` grew from 1,140 lines to about 1,500, mostly for the timeline and the reads that feed it.

`tests/bridges/test_stories.py` draws seeded days, and checks each frame's fate, scan, kind and angle. `test_timeline.py`, `test_sequence.py` and
`test_pva_bridge.py` have single cases.

## What the random days found in the first draft

| Fault | Now |
|---|---|
| Images that stall from the very first frame hide the camera's clock, so a whole scan looked idle | Until the clock is known, a run's frames may be as old as its start |
| An edit that was heard late was applied over a later one | Edits apply in order |
| One frame of live view, just after the start, was taken for the first projection | tomoscan needs time to start the camera |
| With `NumAngles` lowered in mid-scan, 13 frames between two pauses were counted as a scan | Only live view and dummy frames may precede a counted burst |
| A lost frame divided the wait after the dummy frames, and hid it | Waits are not divided |
| A wrap of the id passed for the camera's restart | It proves nothing |

The rules were mended on these same days, so they are no independent test. One assumption went into the days, not the code: that nobody stops
live view within its first four frames. If someone does, after an early end, one frame of it can be the last of two closing darks.

## What it costs

- Live view between the scan's last frame and 0.3 s after `Done`, at its start, and 13-BM's dummy frames now go to `aside/`. At 100 frames of 8 MB a second, that is 0.8 GB for each second.
- While tomoscan cannot be reached, or without it, all live view goes there, and the exit status is 3.
- Frames in doubt wait for 10 s and not 2 s, since moving the sample can delay `Done`. So a step scan that ends early has its last 10 s in `aside/`, and a step scan is sent 10 s behind.
- A scan is declared 2 s after its first projection, and each frame waits about 0.07 s for tomoscan's word. After a wrap to 1, the rest of the scan waits for its end. Rates were not measured.
- A scan that lost both its first and its last projection is set aside. 0.7.0 placed it by the ids of its flats.

`python -m benchmarks.tomoscan_stories` has no wrong frame, before or after. Of 400 sound scans, these stall:

| Rhythm | 0.7.0 | Now |
|---|---|---|
| Fly, 10 ms, one frame in 300 held up | 6 | 1 |
| The same, with dummy frames | 2 | 4 |
| Every other | 0 | 0 |

The first version of the new rule stalled 157 and 162 of those. It doubted ids that had only just begun, and any late frame if `Done` overtook the last one.
On fresh seeds of the random days, all 2,003 scans without a fault were complete. With one projection in 50 late by 0.3 or 3 s, 923 of 983 were.
