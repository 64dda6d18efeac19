# A cancelled or stalled series could not be exported

**Found by** a model testing series from outside. `--volumes 0:3` was told to give `--volumes`, and one missing projection stopped `--frames`.

**Cause.** The export judged the whole series before it looked at the volumes, and took it that a series lacks no frame.

**Fix.** Only the chosen volumes are judged. A volume's file leaves missing frames out. A series' file has zeros in their places, which every route
skips, so that its windows stay where they are. Both are marked incomplete. A first try packed the saved frames together in a series' file too, which
the test caught as a wrong volume.

**Cost.** If a status cannot list all that is missing, each later projection is asked for once more.

**Test.** `test_a_cancelled_series_gives_the_volumes_and_frames_that_it_has`.
