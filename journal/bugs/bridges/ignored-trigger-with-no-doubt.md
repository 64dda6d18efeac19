# An ignored trigger could shift angles with no doubt, and a coarse clock cost sound scans

The first was a known issue. A model that tested the bridges from outside found the second.

**How it showed.** Among uneven stamps, a scan was complete with shifted angles and exit status 0. With a clock of 64 ticks a second, a sound scan at 27 frames a second lost most of its projections. So did any at 1 to 1.4 ticks a frame.

**Cause.** A jump that could not be proved counted as none. And the period was the median interval, which on a coarse clock is a whole number of ticks.

**Fix.** Every stretched interval is fitted. Unless a step is ruled out, the log names the projection, and the exit status is 3. It is ruled out if the promptest frames keep the old beat, on a ramp, and in a slow scan that stops for each angle.
Where intervals have two lengths, the period is their mean. Where the usual one is a single tick of 1 ms or 1/64 s, and one of the first 64 is not, no frame is set aside, and the scan is in doubt.

Of 60 simulated scans of 300 frames with an ignored trigger, and 60 without:

| Stamps | Left in wrong slots | Of those, with no projection named | Sound, but doubted |
|---|---|---|---|
| Scattered over 0.3 periods | 1 | 0 | 0 |
| Over 0.5 | 2 | 0 | 1 |
| Over 0.7 | 29 | 0 | 22 |
| Over 0.9 | 58 | 1 | 52 |
| A ripple of 10% in 20 frames | 3 | 0 | 0 |
| A ripple of 3%, and a scatter of 0.3 | 3 | 0 | 0 |
| Exponential delays with a mean of 0.2 | 26 | 0 | 20 |
| Even, with one frame in 50 up to 5 periods late | 0 | 0 | 1 |

After these runs, stamps as uneven as the fourth row's were made a doubt by themselves.
A first version doubted 40 of the last row's sound scans, and many step scans.

**What is left.** A clock that first skips a tick later than that looks just like an ignored trigger, and the rest is set aside. The doubted frames keep their slots, since setting them aside would spoil the sound scans of the last column. With just under two or three ticks a frame, up to 2 of 18 ignored triggers were not named.

Two more rules were tried for that clock, and dropped. Each figure is of 40 simulated scans of 300 frames.

| A clock is coarse if | Sound, but cut short, at 1.005 ticks a frame | At 1.02 with a ripple | At exactly one tick, in wrong slots after one ignored trigger | After two |
|---|---|---|---|---|
| It skips among the first 64, as now | 28 | 10 | 0 | 0 |
| It skips at any time | 0 | 0 | 40 | 40 |
| It skips again while frames wait | 28 | 0 | 0 | 40 |

A skipped tick and an ignored trigger at exactly one tick a frame give the same stamps, so no rule can place both rightly. Setting the rest aside loses no frame, and gives no wrong slice.

**Tests.** The last three of `tests/bridges/test_order.py`.
