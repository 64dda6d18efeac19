# Projections from 100,000 on could not be picked

Found in 0.9.0 by a model testing the reading of files from outside.

**How it showed.** `--pick-projections 100080-100259` was refused as badly written.

**Cause.** A number could have five digits, although a file may have 200,000 frames.

**Fix.** It may have six.

**Tests.** `tests/sources/test_parts.py`.
