# Blocked views spoilt the centre, although the sums left them out

Found by a model that tried [the rule on jumps](jumps-were-summed.md) on random scans.

**How it showed.** A shutter hid half of the first 18 views of half a turn. The slices did without those views, but had a wrong centre, now and then with no doubt.

**Cause.** The search reads only a few projections, and knew only those with no beam or no sample. A jump shows only beside its neighbours.

**Fix.** If a deep shadow comes or goes at an end of the rows that it has read, the search looks at 96 more projections of one block. If the shadow still comes suddenly, it reads all of that block, and asks the engine's own judge.
It then starts again without what that leaves out. Workers and `reconstruct` run the same search. Scans of `fourier-8` have no such rule.

| 420 made-up scans of new seeds, with up to 29 blocked views, mostly at an end | Before | Now | With those views in `skip_projections` |
|---|---|---|---|
| Right | 121 | 200 | 217 |
| Right, doubted | 111 | 114 | 99 |
| Wrong, doubted | 178 | 101 | 104 |
| Refused | 10 | 5 | 0 |

One went from 0.9 to 2.1 columns off, with a doubt, as it does with those skips. None of 1,630 sound scans lost a view.

**Failed attempts.** Going straight to all projections read them for 171 of those sound scans, and for most wide samples. Asking for a sharp edge left 132. With the look at 96, they are read for 27 of those 171, nearly all with opaque parts.

A model testing from outside then showed that a wide sample lost a centre that the open part of its views had shown, since the gap hid its seam. A wide full turn was even refused.
So a doubted search without those views is now held against the one with them. A full turn takes the latter. So does half a turn, with a doubt, if that one is sure or the other found nothing.

**Cost.** Those scans and the blocked ones read 8 rows of every projection once more, in their tail. That is 98 MB for 3,000 projections of 2,048 columns, and admission does not foresee it.
On a link of 20 MB/s, a model testing from outside saw such a tail go from 1.6 s to 6. A sweep of 12 tilts read them 12 times, and was late. It now keeps those rows of up to 8,192 projections.

**Still open.** Blocked views that the sums keep, as with steps of over 2.1 degrees, still spoil the centre.

**Tests.** The last three in `tests/engine/test_jumps.py`.
