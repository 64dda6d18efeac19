# A member counts as a spare while the other two share a lossy path

Found by a model testing [the fix for sick spares](sick-nodes-count-as-spares.md) from outside. **It is open.**

**How it showed.** A quarter of the packets between two of three members were dropped. `ready` succeeded, and health had a member to spare. Once the third was stopped, a small scan was not done in 30 s.

**Cause.** A race is won once a majority has echoed, so both win through the very member that is to be spared. `fit_members` does look at pairs, but only at whether they reach each other at all.

**No fix was tried.** Each member would have to report how every single path fares, and `fit_members` count a slow one as cut.

**Test.** `tests/known_issues/test_spares.py`, which is expected to fail.
