# The report blamed sound pins, plates, flats and centres

A model testing from outside found the first two. The manual admitted the others.

| How it showed | Cause | Fix | False findings, before and now |
|---|---|---|---|
| A thin pin in a Gaussian beam was refused for its angles | One noise served for all columns, so that of the dim wings passed for the sample | Each bin's limit follows its beam | 24 and 0 of 40 |
| A plate's edge-on views were called blocked | More of it is then in view | A view whose shadow is far narrower than usual is not blocked | 13 and 5 of 60 |
| A furnace's middle was advised as the centre | Rows outvoted one that had noticed | In half a turn, one such row voids the others' mirror images, unless what turns gives a centre | 5 and 0 of 1,542 |
| Flats in a settled beam were said to show the sample | The views' faint shadow was lost among 24 noisy parts | They must also equal a view in 8 parts | 13 and 5 of 400 |

The rules were tuned on those scans. Of 685 others, sound and faulty, none has other findings, and nor has any part of the tooth or the pin.

**Cost.** Two of those 685 reports lose their centre. Of 771 centres that are 4 columns off, 603 are named rightly, where 606 were. Of 40 pins with wrong angles, 26 have a finding, where 29 had.

**Tests.** `tests/engine/test_faint_faults.py`. It also has one for the rule that stripes which stay in their columns are no sign of a tilt.

## A vague centre of mass

The search took one row's centre of mass, with a standard error of 0.36 columns, and was 1.3 off with no doubt. It now doubts one whose error exceeds a third of a column. Nothing else changed in 1,000 sparse scans in a drifting beam.
Two of them are still 2 columns off with no doubt. Allowing for more bend of the beam caught one of the three and doubted 6 of 97 right centres, so it was dropped. The test is the last in `tests/engine/test_review.py`.

Of 350 random scans with a run of partly blocked views, mostly at an end, 107 got a wrong centre with a doubt and 2 with none. Those two are the same in 0.9.0. The search [now skips](blocked-views-spoil-the-centre.md) the views that the engine leaves out for a jump.

## Views that are blocked by less than half

**Tried, and undone.** Leaving out views that lose a third of their light changed no verdict in 5,234 sound scans, and mended the expected failure. But the gap can do more harm than the shade.
Of 14 scans each, a run of 3 such views made 7 better and none worse. A run of 30 made 2 better and 5 worse, and a lasting shade made 7 worse. A run's length is not known when its first view is judged.
