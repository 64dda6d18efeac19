# A cancelled or stalled series could not be exported

**Found by** a model testing series from outside. `--volumes 0:3` was told to give `--volumes`, and one missing projection stopped `--frames`.

**Cause.** The export judged the whole series before it looked at the volumes, and took it that a series lacks no frame.

**Fix.** Only the chosen volumes are judged. A volume's file leaves missing frames out. A series' file has zeros in their places, which every route
skips, so that its windows stay where they are. Both are marked incomplete. A first try packed the saved frames together in a series' file too, which
the test caught as a wrong volume.

**Cost.** If a status cannot list all that is missing, each later projection is asked for once more.

**Test.** `test_a_cancelled_series_gives_the_volumes_and_frames_that_it_has`.

**A second fault.** A model that tested this fix found that zeros are not always skipped: never a lone one, and none in a file of some rows. So the
file of an incomplete re-run gave other volumes. It now names them in `absent_projections`, which needs cluster version 7 to be submitted.
`test_the_frames_of_an_incomplete_rerun_give_its_bytes` shows it.
