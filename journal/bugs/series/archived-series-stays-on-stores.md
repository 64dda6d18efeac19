# An archived series left a segment on the stores

Found by a model that tested series from outside.

**How it showed.** A cancelled series refused the first frame of a segment, and was archived. That segment's folder stayed on two stores, with a manifest.

**Cause.** The empty segment that lets an audit drop such a frame was made after the series' errand, so nothing archived it.

**Fix.** It is asked into the archive when it is made, if its series is.

**Cost.** None.

**Test.** The last in `tests/system/test_leaving.py`.
