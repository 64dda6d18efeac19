# A selected time step got the first one's angles

Found in 0.9.0 by a model testing the reading of files from outside.

**How it showed.** `--select axis0=1` gave the second half turn the angles of the first, so it was upside down.

**Cause.** Only a table of angles with two axes was cut like the frames. A flat list or a rotation was taken for a plan that had stopped early.

**Fix.** `Part` says which of the stack's frames were selected, for every format, and cuts lists and rotations alike. A plan that fits neither one part nor the whole stack is refused.

The first version made the part a required argument. That broke following, which hid the `TypeError` as an unreadable file. An existing test showed it.

**Tests.** `tests/sources/test_parts.py`.
