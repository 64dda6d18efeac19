# Sheets, furnaces and opaque inclusions got a wrong centre, often with no doubt

Admitted in the manual, and shown by a model testing the inputs from outside.

**How it showed.** A half acquisition of a few parallel sheets was centred up to 290 columns off. A faint sample in a furnace got the tube's middle, even where the doubt named the right centre. The report advised the same centres.

**Cause.** Matching rewards what mirrors, and the boldest views decide. Sheets that are edge on mirror about many columns, and so does anything that stands still. Nothing asked whether a centre leaves only noise.

**Fix.** `center/review.py` reads one block from all over the scan, and takes out each column's mean. In a full turn, it compares what 48 directions leave unexplained with the noise.
In half a turn it uses the conditions of Helgason and Ludwig, which need no opposite views. A centre that is not contradicted keeps its value to the last bit, and one that is changed has a doubt.
The report drops a row's centre that the review contradicts. Scans of `fourier-8` get no review.

| 1,480 hard scans, of seeds that nothing was tuned to (from 5000) | 0.9.0 | Now |
|---|---|---|
| Right | 1,084 | 1,083 |
| Right, doubted | 246 | 284 |
| Wrong, doubted | 135 | 109 |
| Refused | 8 | 4 |
| **Wrong, with no doubt** | 7 | 0 |

They are the families of `experiments.centers.hidden` and `drifting`, and the sound scans of `experiments.checks`. No right centre moved. One wrong, doubted one became a refusal.
Of 393 bands and crops of the tooth and the pin, one centre changed, from 6.3 columns off to 0.3.

## Failed attempts

- The first two moments alone left errors of 2 to 14 columns. All waves, within the columns that the sample sweeps, leave about a tenth of a column.
- Giving each direction the same say lost the few in which the overlap shows anything.
- An even sample that wobbles in a drifting beam mirrors about any column. That spoiled 5 of 1,240 scans, so a new centre must be borne out by details.

## What a model testing the fix from outside found

- Three flats among the projections made the review overrule a right centre. It now drops projections whose mass is odd, abstains beside anything opaque, and needs a fit to within the noise.
- The search that ignores the inside of opaque parts overruled right centres, by up to 194 columns. It now gives only a doubt, unless no centre was found at all.
- Scans that 0.9.0 had accepted got the new centre.

**Cost.** A search of those scans takes a fifth to a third longer, and reads one more block of up to 192 projections. Of 744 centres that are 4 columns off, the report names 464, where it named 474. Its false advice fell from 10 to 3.

## More seeds

Of about 1,700 more scans, mostly full turns, seven of sheets were far off with no doubt. The review had seen a plainly likelier centre, but kept silent: two such centres tied, or the search's own was not refuted.
It now gives a doubt in both cases. That also doubts 2 of 672 right centres. A bolder match had overruled one laminate's right centre although it fitted worse, and the scan was refused. It must now fit about as well.
None of 6,000 random plates lost a view to the rule on jumps, so that lead did not repeat.

Those figures may include a few artefacts: the search's threads could read `WithDarks`' frames before their offset was added. That is mended, and the tests' seeds were tried again.
Since then no scan has been found whose right centre needs the review's exception for opaque parts. Its test shows only that the review abstains.

**Taking the centre that a doubt names** was tried on 1,630 scans. Of 217 such doubts, the named centre was right in 16, and the one in use in 190. For no kind of doubt was it right more often.

**Still open.** Half a turn of a sample that is wider than the view has only its seam, and gets no review. A doubted centre is still used, since most are right and a sound scan must not be refused.

**Tests.** `tests/engine/test_review.py`. The open cases are in `tests/known_issues/test_centres.py` and `test_science.py`.
