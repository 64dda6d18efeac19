# Judging our guesses on one fixed set

**Problem.** Each rule of the centre's search and of the report had been tuned on scans of its own, so nobody could say what a change cost elsewhere. Sound input was refused or blamed, and doubted centres were used though a better one was known.

**The set.** `python -m benchmarks.guesses` has 2,795 seeded scans from the existing phantoms, the tooth and the pin, and new families: an axis that drifts, long plates, loose grains, and blocked first views in wide steps.
Most are hard on purpose, so its rates say nothing of ordinary scans. Making the frames takes 25 core-minutes. With `--keep` they are made once, and the search's part then takes 50 s on four cores.

| Part | Outcome | Before | After |
|---|---|---|---|
| Search, 1,094 scans | Right | 739 | 754 |
| | Right, but doubted | 227 | 229 |
| | Wrong, and doubted | 118 | 102 |
| | Wrong, with no doubt | 1 | 0 |
| | Refused | 9 | 9 |
| Report, 811 sound scans and 60 in a swaying beam | Blamed | 34 | 15 |
| Report, 660 faulty scans | Right angles refused | 30 | 0 |
| | The fault is named | 535 | 562 |
| | Another fault is named | 33 | 34 |
| | No finding | 62 | 64 |
| The move, 50 scans of grains, in `reconstruct` | Right to 2 pixels; wrong; none | 15; 22; 13 | 50; 0; 0 |
| Stacks, 120 pairs | Right; refused; not right | 78; 30; 12 | The same |

The swaying beams were added after the first count, and none is blamed now. The rules were tuned on these scans.

## The search

**One score did not work.** The plan was to let the slice's sharpness choose among all candidates, and to delete the rules that do so now. Eight measures were tried: the mean slope, alone or over its RMS, with and without a blur, in two discs.
Of 9 doubted half turns whose doubt names the right centre, no measure prefers it in more than 5, and each prefers a wrong rival to a right centre in 8 to 23 of 50. For wide samples with little detail the scores differ by under 1%, in either direction.
Such a slice hardly depends on its centre, which is why the centre is hard to find.

So each rule was switched by itself.

| Change | Centres that turn right | That turn wrong | Other effects | Taken |
|---|---|---|---|---|
| Weigh the sample whenever there is a doubt | 6 | 0 | 9 fewer false doubts | Yes |
| Where no view mirrors, what turns cannot refute the centre of mass | 7 | 0 | | Yes |
| The search that ignores what is opaque wins, in half a turn | 2 | 0 | | Yes |
| In a half turn that stops short, rows' errors do not average out | 0 | 0 | The silent miss gets a doubt | Yes |
| Doubt every half turn that is a degree short | 0 | 0 | The same, and 7 false doubts | No |
| Every rival that the review names wins | 11 | 2, one by 100 columns | 3 refusals become wrong centres. Most gains also come of the first two changes | No |
| The details' rival wins whenever it leads | 0 | 9 | | No |
| What turns always overrules the views | 3 | 2 | 5 more refusals | No |
| Without the outline | 3 | 7 | | No |
| Without the sharpest slice, or the innermost match | 0 | 1 each | | No |
| Without the review | 2 | 35 | 7 silent misses | No |
| Without the doubt about something that stands still | 0 | 0 | 7 fewer false doubts. With seeds from 1,000: 27 fewer, and a silent miss | No |
| Without the doubt about views that are hardly alike | 0 | 0 | 18 fewer false doubts. With seeds from 1,000: 16 fewer, and a silent miss | No |

**Wrong guess.** We expected several rules to do more harm than good. None did, so none was removed. The last two would have gone, had the second set of seeds not been tried.

**Not solved.** Half a turn of a wide, perfectly even laminate in a beam that tilts is still half a period off, with a doubt. Neither candidate is right, and no measure of sharpness prefers the truth in such scans: [the frames fit both](limits-of-the-inputs.md#the-centre-in-a-beam-that-tilts).
Refusing doubted centres would stop 229 right ones to catch 102. Its test is still expected to fail.

**Cost.** An ordinary scan takes none of the new paths. For 3,000 projections of 2,048 columns the search reads the same 13.8 MB. The look for blocked views made it take 182 ms of CPU, against 168 for `fourier-9`.
That look now takes only 256 of the columns, and the two take 168 and 162 ms, as medians of 40 alternating runs on a busy machine.

### Bytes

A centre is written to the ledger before any worker may use it, and beside the frames before any reader sees a slice. So a repair or a rebuild never searches again for a scan with a slice that was read.
But a scan of `fourier-9` may get its first search from a worker of either release, and a rebuild may lose a centre that no reader has seen. So the search is part of the engine, and each change asks for `AsIn10`.
That also had to be added to the search's last changes, to its review and for blocked views, which had been made under the old version. For `fourier-9`, all 1,094 scans now give exactly what 0.10.0 gives.
This is also why a rule of the search could not be deleted yet, even if it were useless.

## The report

See the entries on [a drift](bugs/files/drift-blamed-on-the-angles.md), [loose grains](bugs/engine/centring-loose-grains.md), and [plates, flats and stacks](bugs/engine/plates-flats-and-far-heights.md).

Of the 15 sound scans that are still blamed, 6 are faint samples in a settled beam that get `motion`, since their halves seem to mirror. That test names 4 of 20 full turns that were declared as half, and refuses nothing, so it stays.

Twelve of the check's rules were switched off in turn. None does more harm than good, so none was removed.

| Without | Sound scans blamed | Faults with no finding |
|---|---|---|
| The tests of order | 6 fewer | 18 more |
| The mirrored grain | 2 fewer | 3 more |
| The shadow's width | The same | 5 more |
| Details that move between turns, or jumps behind a dense sample | The same | 1 more each |
| Halves that must shift together | 2 more | The same |
| Six others, such as the agreement of rows on a scale | The same | The same |

Those six were each added for a reported fault of a kind that the set may lack. They are the first to try if the check is to shrink.

## With other seeds

These were run with `--first-seed 1000`. Only the two doubts above had been judged on them.

| Scans | Outcome |
|---|---|
| 1,094 searches | 770 right, 208 right but doubted, 113 wrong and doubted, 3 refused, and none wrong with no doubt |
| 120 drifting axes | None refused. 16 have no finding |
| 200 settled beams, and 60 plates | No flats are doubted. 9 and 2 get another false finding |
| 50 scans of grains | All moves are right |
| 120 stacks | 72 right, 33 refused, 13 as given, and 2 moved to about 4 slices from the truth |
