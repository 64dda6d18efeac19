# Following the report's advice made slices worse

Found by a model testing the engine from outside. Scripts: `science/half_acquisition_told_to_skip_good_views`, `science/plate_told_to_skip_good_views` and
`science/turn_advice_for_golden_angles`.

**How it showed.** The end-on views of a long sample were called blocked, and skipping them made a wedge. A series in golden steps was told to choose one
turn, which has three projections.

**Cause.** The check took a line's mean to be steady, but more of a long sample is in view when it is seen end on. And it called its own stretches of time turns.

**Fix.** A dark run is not blocked if the views on both sides of it rise towards it over many degrees, which those beside a pillar do not. If the scan lacks
two turns of 32 projections, the advice is `--pick-projections`.

**Cost.** An obstacle that fades in as slowly as a sample turns is not named. `experiments.checks --seeds 5` still names all 10 blocked scans.

**Test.** `tests/engine/test_advice.py`.
