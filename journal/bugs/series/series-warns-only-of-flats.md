# An incomplete series warned of its flats, and not of its projections

**Found by** a model testing recent fixes from outside. A re-run that lacked both named only the flats.

**Cause.** Only flats and darks got a note. Projections were left to a general warning, which is given only if there is no such note.

**Fix.** The series has a note of its projections too. Each volume drops that note, since it tells of its own.

**Cost.** None.

**Test.** `test_a_series_warns_of_missing_projections_beside_missing_flats`.
