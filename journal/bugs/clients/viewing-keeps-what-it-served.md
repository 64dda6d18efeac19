# The viewing process kept what it had served

Found in 0.9.0 by a model testing tokens and viewers from outside.

**How it showed.** One reader of regions took the process to 4 GB, with a cache of 50 MB.

**Cause.** Two closures that called each other held each band's array in a cycle. Stores collect garbage by the number of objects, and seldom.

**Fix.** They are methods of a small object, which nothing refers back to.

**Tests.** `tests/viewing/test_gathering.py`.
