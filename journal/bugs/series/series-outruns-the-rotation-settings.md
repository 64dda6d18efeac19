# A series ran on past its file's rotation

Found in 0.9.0 by a model testing the reading of files from outside.

**How it showed.** A stack of four time steps had a rotation of 180 angles and no list. Every second volume was upside down.

**Cause.** The angles were counted on past the file's own `num_angles`. Only lists were repeated for each time step.

**Fix.** A rotation whose count is a time step's length is repeated. Where the stack has no time steps, going on and beginning again are two readings. The frames choose, or else a file with twice the count is refused.
They agree if the count makes whole turns, and one projection too many is taken for the end point, as before.

**Tests.** `tests/sources/test_parts.py`.
