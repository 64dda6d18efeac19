# A frame that was lost at a time step's end cost a volume

Found in 0.9.0 by a model testing the reading of files from outside.

**How it showed.** Without its last frame, a series lost its last volume silently. Without the last of an earlier time step, it was refused for a jump in its angles.

**Cause.** The series ended at the last written frame, and a lost frame's place was interpolated across the jump between two time steps.

**Fix.** Each window is placed by the frames that it has, so nothing is interpolated. The series runs to its planned end if it lacks at most a tenth of a window there. Otherwise it was stopped, and a note counts its volumes.
Running to the planned end in every case would give a stopped series volumes of a few projections.

**Tests.** `tests/sources/test_parts.py`.
