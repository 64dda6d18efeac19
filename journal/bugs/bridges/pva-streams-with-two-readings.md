# pvAccess streams that have two readings

[A later entry](../../marked-frames.md) ended these cases by requiring a mark on the frames.

Models that tested the bridges from outside found these cases. `tests/bridges/test_twins.py` runs both stories of each row, and checks that the sequencer gets the very same calls.

In each row, both stories give the bridge the same labels, ids, time stamps and words of tomoscan, at the same times. So whatever it does for one, it does for the other.
Pixels prove nothing either: live view of a sample that stands still looks like projections of a round one.

| The test's story | Its twin | Why the bridge's choice stays |
|---|---|---|
| Without tomoscan, 4 steps of 1 s, an abort, and 6 live frames in step | A sound scan of 10 steps | No step scan could complete otherwise. The user has said `--no-live-view` |
| 300 projections at 10 ms, 30 live frames in step, `Done` | 330 projections, `Done` | Only holding every frame of every scan for 10 s would keep them out. The camera would have to restart within 0.03 s, and the scan stalls |
| 35 of 40 projections, 0.5 s, 5 live frames, `Done`, silence | 40 projections, of which the 36th is late | Every scan with a late frame in its last 10 s would stall, unless live view follows |
| 39 of 40 steps, a live frame in step, `Done`, 10 s of silence | 40 steps, `Done`, and no live view | The stories part only at live view's next frame, so any finite wait leaves a slower one |
| Ids begin at 1 with three flats, and projections have ids 4 to 10 of a first scan of 10 | Ids restart with each acquisition, and the first three projections are lost | The two give every frame different angles, so they are set aside |
| One closing flat, one live frame, the next start | An early end before that flat, and two live frames | The flat may show the sample, so it is set aside |

## What follows

No fix can be right for both stories of a row, so only the choice between them is open.

- **The last two rows are no bugs.** The other choice would put a frame in a wrong slot of a complete scan. The frames are kept, and the manual names both limits.
  Their expected failures demanded that other choice, so the twins' tests have replaced them.
- **The first four stay open**, as expected failures in `tests/known_issues/test_bridge.py`, since live view does get a slot. The other choice stalls ordinary scans, or in the second row
  holds the last 10 s of every scan, which is 8 GB at the Kestrel's rate. Only a mark on the frames themselves would end them.

The choices cost what the last column says. A seventh case, a step that is written back late, was no true twin: later frames tell its stories apart, and [it is fixed](pva-skewed-clock-refuses-scan.md).
