# A re-run of a series said untrue things about its frames

Found by models testing series, the clients and the core from outside. None takes a fault.

| How it showed | Cause | Fix |
|---|---|---|
| A volume's recipe lost its skipped frames and measured angles when the original was deleted | Only the frames' records had them | The record of its first slice keeps them |
| A volume of a failed re-run had "8 of 8" frames, none of which was sent | An ended re-run lets go of its source | The status finds the source by its id, as the recipe does |
| A follower with every volume final in 0.7 s had a tail of 17 to 25 s | Its tail began anew only when it was idle | It begins anew whenever the source completes one of its windows |
| A re-run that ended a sweep made 13 volumes, where the one before the sweep had 3 | A sweep drops the count | Its origin keeps it |
| A volume's status met an assertion if its series was deleted meanwhile | Each route had to check again after each wait | The state of a deleted scan raises the 410 itself |

**Thin volumes.** A segment has up to 8,192 slices. With one row and 1,800 angles in each volume, their angles would make its records 130 MB. So at first they were kept only up to 16 for each slice.
Smaller segments were thought to change how a rebuild finds volumes, but a series' manifest already has their size. Such a re-run now gets segments of at most 131,072 angles.
Nodes of 0.9.0 assume the usual size. So a re-run that is accepted before `finalize` keeps angles only until a segment has that many, and its other recipes say what they lack.

**Cost.** A slice's record has one more field, which nodes of 0.9.0 ignore, and drop if they move its copies.

**Tests.** `tests/coordinator/test_rerun_volumes.py`, and the last in `tests/system/test_series_reruns.py`.

**Later finds**, by a model testing the core from outside. An incomplete re-run counted unsent frames outside its windows as saved, since it knew only of those within them. It now asks its source.
One of a series that was finished ahead of its frames failed, on volumes that had none. It now stops at the last window with a frame. A model testing that fix found that it also cut off a series that was still sending, which is refused again. A cancelled follower's volumes counted frames beyond the series' end as saved, and now list them as missing.
Their tests are in `test_rerun_volumes.py` and `test_series_endings.py`.
