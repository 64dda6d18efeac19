# A scan that picked all its projections had no sketches

**Found by** a model testing previews from outside.

**How it showed.** With `pick_projections` naming every projection, a scan without a centre, or a stalled one, never got a preview.

**Cause.** A sketch is summed from a few angles. Its settings kept the scan's picks if those left nothing out, and picks beyond its own angles are invalid.

**Fix.** A sketch has no picks and no `turn`. That costs nothing.

**Test.** `tests/worker/test_sketch_settings.py`.
