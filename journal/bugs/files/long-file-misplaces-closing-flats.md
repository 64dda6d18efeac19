# A volume of a long file got the flats of another time

Found in 0.9.0 by a model testing the reading of files from outside.

**How it showed.** A volume that was picked from 30,300 projections with closing flats had an error of 0.13. From 30,000 it had 0.02.

**Cause.** A long file is cut to the picked projections, and the engine then went all the way from the opening flats to the closing ones within them.

**Fix.** The cut moves both sets of flats along the engine's own curve, to the times at which it begins and ends. It keeps the projections between the picked ones, so that place and time stay in step.

Not cutting would be exact, but sends up to 100,000 frames for one volume, and cannot serve a longer file. A setting for the cut's place would be unknown to workers of 0.9.0 during an upgrade.

**Cost.** Such a scan's stored flats are not the file's, and a note says so. Integer flats are rounded again.

**Tests.** `tests/sources/test_parts.py`.
