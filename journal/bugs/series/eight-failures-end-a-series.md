# Eight failed volumes ended a series

**Found by** a model reading the manual's own admissions. Workers were short of memory for a while, and the sound volumes that came afterwards were
never tried.

**Cause.** Eight failures in a row gave the whole series its verdict, since each may kill workers.

**Fix.** After eight, one volume is tried at a time, 15 s after the last failure. One success lets all go on. The series gives up only after three
such tries fail while no more frames are coming.

**Cost.** A series that kills workers goes on doing so, slowly, for as long as it gets frames.

**Test.** `tests/coordinator/test_series_endings.py`.
