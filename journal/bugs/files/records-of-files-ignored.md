# A file's ids, exposures, mask, offset and orientation were ignored

Found by a model that wrote files as today's beamlines do.

**How it showed.** Frames that areaDetector dropped shifted the angles with no warning, and the other records gave wrong values, rings or turned slices. Files of TOMCAT, BLISS and ESS were refused.

**Cause and fix.** See [what files record](../../what-files-record.md), which also covers a stretched range of angles and a first angle that was never written.

**Tests.** `tests/sources/test_facts.py`, the range in `test_wholeness.py`, and the first angle in `test_stopped_scans.py`.
