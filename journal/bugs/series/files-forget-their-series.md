# A series' exported or simulated frames gave other volumes

**Found by** a model testing series from outside. A file lost its window, stride and `first_projection`. With a step that is no round number, a part
of a series also came out with other last bits.

**Cause.** The file recorded none of a series' settings. The reader fitted the steps to the angles, and a part got a new first angle, which rounds
differently.

**Fix.** The file records them, and they are the reader's defaults. A part keeps the series' first angle, and says in `earlier_projections` how many
steps lie before it. No new first angle can give the same sums for every volume. Keeping that number in the reader alone would have made `submit`
differ from `reconstruct`.

**Cost.** The new setting needs cluster version 7, and clients of 0.9.0 cannot read a recipe with it.
Only a part that is exported by this release and then submitted has it.

**Test.** `tests/export/test_series_faults.py`.
