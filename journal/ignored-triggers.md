# Trusting a camera's counters, and letting time stamps warn

**Problem.** Two estimators, of 390 lines, held a fly scan's frames back until their time stamps proved them. Each fix of one case had broken another
([first](bug-pva-ignored-trigger.md), [last](bug-ignored-trigger-with-no-doubt.md)). A clock that ticks just over once a frame still cost a sound scan the rest of its frames,
and very uneven stamps still gave a complete scan with wrong angles. The first cannot be cured by a better guess: a skipped tick and an ignored trigger give the same stamps.

| Option | Verdict |
|---|---|
| Keep setting the rest aside, with another rule for coarse clocks | Two such rules had failed already. A wrong guess costs hundreds of frames |
| Only warn | The simplest. But a scan's warnings are fixed when it is declared, so its readers would get final slices with wrong angles and see nothing |
| **Place every frame by its number. Name any doubt, and withhold the last projection if the jump is clear** | Chosen. A wrong guess costs one frame and a re-run. A right one leaves all else on the cluster, so a re-run with `--angles` saves a scan that had to be taken again |

`bridges/pva/beat.py` is one estimator. No frame waits for it, so it can look 64 frames ahead, and a fly scan is declared at its second projection and not its ninth.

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

**The price.** Fewer ignored triggers stop their scan: those near either end, and those among regular stalls, are only named. A series is never stopped, since it has no last projection to withhold.
