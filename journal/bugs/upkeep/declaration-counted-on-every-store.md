# One copy of a declaration could count as several

A model found it by reading the code. It did not show in a cluster.

**Cause.** An audit in a large cluster takes some stores to be empty, and all those shared one listing. So a declaration that it wrote to one of them seemed to be on all, and got no second copy in that round.

**Fix.** Each has a listing of its own.

**Test.** `tests/coordinator/test_broadcast.py`.
