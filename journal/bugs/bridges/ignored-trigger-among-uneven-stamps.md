# Uneven stamps hid an ignored trigger, and slow ones passed for one

Found by models that tested [the check for ignored triggers](pva-ignored-trigger.md) from outside. Projections were saved a step off, or a sound scan lost its rest.

**Cause.** `Pace` compares each frame with the last three. It gives up among scattered stamps, and cannot tell a stage's gain from an IOC's.

**Fix.** `Jumps` fits a parabola with a step to 8, 16 and 32 frames on each side of every long interval, and takes the fit with the least error. A step of whole periods sets the rest aside.
It judges only stamps that keep to a beat or swing smoothly, and leaves an exact beat to `Pace`. That now accepts 16 frames that are back on an even beat and stay there, if that takes under about 100 frames.

Of 40 simulated scans each, so many left a frame in a wrong slot:

| Stamps | `Pace` alone | With `Jumps` |
|---|---|---|
| Scattered over 0.5 or 0.6 periods | 27, 38 | 0, 0 |
| A ripple of 10% or 15% in 40 frames | 18, 24 | 0, 0 |
| A ripple of 10% in 20 frames | 5 | 4 |
| A ripple of 3% in 150 frames, and a scatter of 0.3 | 8 | 6 |
| Exponential delays with a mean of 0.2 periods | 20 | 14 |

Among 40 sound scans of 1,500 frames for each row, it added no false alarm. It added two where the intervals themselves scatter by 12%.
A first version took the last frames of a stage that brakes for a step, so four must follow one.

**Doubts that are listed.** Stamps as uneven as the last row's get a line in the log. Two more cases have two readings with the same bytes, so no rule can place them rightly in both:

- Without tomoscan, a step scan that pauses for one period has the ids, counts and stamps of a fly scan that ignores a trigger. Setting the rest aside would spoil sound scans, so the log names the projection, and the exit status is 3.
- An id that is skipped just before the first projection may be a discarded projection, or a frame that the camera took as it was stopped. The slices would only be turned by a step. The scan gets a warning.

**Cost.** After a long interval among uneven stamps, frames wait for 32 more.

**Tests.** The last eight of `tests/bridges/test_order.py`.
