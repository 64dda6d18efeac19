# Telling an ignored trigger from a stall or a coarse clock

**Problem.** Two estimators, of 390 lines, held a fly scan's frames back until their time stamps proved them. Each fix of one case had broken another
([first](bugs/bridges/pva-ignored-trigger.md), [last](bugs/bridges/ignored-trigger-with-no-doubt.md)). A clock that ticks just over once a frame still cost a sound scan the rest of its frames,
and very uneven stamps still gave a complete scan with wrong angles. The first cannot be cured by a better guess: a skipped tick and an ignored trigger give the same stamps.

| Option | Verdict |
|---|---|
| Keep setting the rest aside, with another rule for coarse clocks | Two such rules had failed already. A wrong guess costs hundreds of frames |
| Only warn | The simplest. But a scan's warnings are fixed when it is declared, so its readers would get final slices with wrong angles and see nothing |
| **Place every frame by its number. Name any doubt, and withhold the last projection if the jump is clear** | Chosen. A wrong guess costs one frame and a re-run. A right one leaves all else on the cluster, so a re-run with `--angles` saves a scan that had to be taken again |

`bridges/pva/beat.py` is one estimator. Only a series' frames wait for it, so it can look 64 frames ahead, and a fly scan is declared at its second projection and not its ninth.

Each row is of 40 simulated scans of 300 frames, and of the same with a trigger ignored at a random place. The figures are before, then after. *Stopped* used to mean that the rest was set aside.

| Stamps | Sound, stopped | Sound, doubted | Ignored, stopped | Ignored, with no word |
|---|---|---|---|---|
| Exact | 0, 0 | 0, 0 | 40, 38 | 0, 0 |
| Scattered over 0.5 periods | 0, 0 | 1, 0 | 38, 38 | 0, 0 |
| Over 0.7 | 0, 0 | 26, 12 | 17, 34 | 0, 0 |
| Over 0.9 | 0, 0 | 39, 35 | 0, 18 | 0, 0 |
| A ripple of 10% in 40 frames, and a scatter of 0.2 | 0, 0 | 0, 0 | 38, 38 | 2, 0 |
| The same with 0.5 | 0, 1 | 40, 39 | 6, 26 | 0, 0 |
| A ripple of 10% in 20 frames | 0, 0 | 0, 0 | 40, 24 | 0, 0 |
| One stall of the IOC | 3, 0 | 7, 9 | 40, 35 | 0, 0 |
| A stall that is made up slowly | 8, 0 | 32, 40 | 40, 34 | 0, 0 |
| A stall every 13 frames | 0, 0 | 0, 2 | 40, 0 | 0, 0 |
| A clock with 1.02 ticks a frame | 8, 0 | 32, 40 | 9, 0 | 0, 0 |
| With 2.9 | 0, 0 | 0, 0 | 35, 32 | 5, 0 |
| All 25 kinds, of 1,000 | 27, 1 | 381, 416 | 627, 574 | 10, 0 |

The rules were tuned on these same scans, so the last row flatters them.

**What failed.** The best of three fits alone stopped 23 of 40 sound scans with a ripple and scatter, so the shortest fit must show the step too. Ruling out jumps that are no whole
number of periods missed 8 on coarse clocks, until a tick was allowed for. Any fit smooths over a camera that ignores every second or fifth trigger, so an interval of twice the usual length is a doubt
by itself if no shorter one makes up for it.

## Winning back what that cost

The first version only named a trigger near either end, among regular stalls, or in a series. It also took any even stamps of over 59 frames a second for a coarse clock's.
All those turned final with wrong angles, which 0.10.0 had prevented. Three changes restore that:

- A step between the promptest frames on each side counts without a fit, if most intervals are even.
- A steady period is one tick only if that is 1 ms or 1/64 s, or if over three intervals in 128 differ.
- A series holds its frames from any long interval until that is judged, 64 frames later, and sets them aside after a jump. Withholding a last projection cannot protect volumes that turn final one by one.

`python -m experiments.ignored_triggers 20` counts the stopped scans of 200 frames. The figures are for 0.10.0, the first version, and now. The rules were tuned on these scans too.

| Stamps | Sound | Ignored in the first 8 | In the middle | In the last 8 |
|---|---|---|---|---|
| Exact | 0, 0, 0 | 20, 3, 20 | 20, 20, 20 | 20, 1, 20 |
| Exact, 100 a second | 0, 0, 0 | 20, 0, 20 | 20, 0, 20 | 20, 0, 20 |
| Scatter 0.02, 200 a second | 0, 0, 0 | 20, 0, 20 | 20, 2, 20 | 20, 0, 20 |
| Scatter 0.08 | 0, 0, 0 | 20, 2, 20 | 20, 20, 20 | 20, 1, 20 |
| Scatter 0.2 | 0, 0, 0 | 20, 2, 19 | 20, 20, 20 | 20, 1, 20 |
| Scatter 0.3 | 0, 0, 0 | 14, 2, 18 | 20, 20, 20 | 20, 1, 20 |
| Scatter 0.5 | 0, 0, 0 | 4, 2, 4 | 20, 20, 20 | 16, 1, 13 |
| Scatter 0.9 | 0, 0, 0 | 0, 0, 0 | 0, 12, 12 | 0, 0, 0 |
| Ripple 3% in 150 | 0, 0, 0 | 20, 1, 19 | 20, 19, 19 | 20, 1, 20 |
| Ripple 10% in 40, scatter 0.2 | 0, 0, 0 | 11, 1, 19 | 20, 20, 20 | 20, 1, 20 |
| Ripple 10% in 20 | 0, 0, 0 | 14, 2, 20 | 20, 12, 20 | 20, 0, 20 |
| One stall | 0, 0, 0 | 20, 3, 20 | 19, 14, 17 | 20, 1, 20 |
| A stall made up slowly | 8, 0, 0 | 20, 5, 20 | 20, 16, 19 | 20, 1, 20 |
| A stall every 13 | 3, 0, 1 | 19, 0, 19 | 20, 0, 20 | 20, 0, 20 |
| A stall made up slowly, scatter 0.2 | 7, 0, 0 | 20, 4, 19 | 20, 16, 19 | 19, 1, 20 |
| 1.02 ticks a frame | 7, 0, 0 | 1, 0, 0 | 7, 0, 0 | 7, 0, 0 |
| 1.6 ticks a frame | 0, 0, 0 | 0, 0, 0 | 3, 0, 0 | 3, 0, 0 |
| 2.9 ticks a frame | 0, 0, 0 | 10, 1, 12 | 19, 19, 20 | 18, 1, 17 |
| 5.3 ticks a frame | 0, 0, 0 | 17, 1, 19 | 20, 17, 17 | 20, 1, 20 |
| All, of 380 | 25, 0, 1 | 270, 29, 288 | 328, 247, 323 | 323, 12, 310 |

**What failed.** With no bound on the step, an IOC's burst at the start passed for a quick beat and its end for a jump. On a clock of 2.37 ticks a frame the plain step stopped sound scans, so it needs 2.5.
A line through few frames, or through a stall, made lasting jumps look made up.

**What was still weaker than in 0.10.0.** A period of just one tick, and some triggers next to a stall, on a coarse clock,
or in the last frames of scattered stamps. Judging the plain step's scatter on its nearest frames alone caught more of the last kind, and stopped a sound scan.

## No slot after a jump, again

Withholding only the last projection left frames stored under wrong angles, and a re-run with `--incomplete` alone made slices of them. A period of one tick was let through altogether. Both were steps back from 0.10.0.

- Every fly scan now holds its frames as a series did, and sets aside all that follow a jump. That removed the withheld projection and its advice.
- At one tick a frame, a skip counts as an ignored trigger unless the scan has had three by 256 frames later. With four, 13 of 40 sound scans at 1.02 ticks a frame stopped, as in 0.10.0. With three none does.
  A sound scan that skips only once or twice is stopped, and three separate ignored triggers at exactly one tick are only named. The stamps cannot tell those apart.
- Stamps that gain more than they lost show a drift, and no catching up. A stall that settles a whole period late hid an ignored trigger.

These are stopped scans of 40, for 0.10.0 and now. The rules were tuned on them too.

| Stamps | Sound | Ignored in the first 8 | In the middle | In the last 8 |
|---|---|---|---|---|
| Scatter 0.5 | 0, 0 | 7, 12 | 40, 40 | 33, 29 |
| One stall | 0, 0 | 39, 38 | 39, 37 | 40, 40 |
| A stall made up slowly | 19, 1 | 40, 40 | 40, 40 | 40, 40 |
| The same with a scatter of 0.2 | 17, 3 | 40, 39 | 40, 38 | 39, 40 |
| 1.02 ticks a frame | 13, 0 | 1, 3 | 11, 1 | 13, 0 |
| 1.6 ticks a frame | 0, 0 | 0, 0 | 7, 0 | 6, 0 |
| 5.3 ticks a frame | 0, 0 | 36, 39 | 40, 40 | 40, 40 |

The expected failure that is left, a trigger ignored two frames before the end of stamps that scatter over half a period, is no step back: 0.10.0 stopped 2 of its 10 scans, and 3 are stopped now.
