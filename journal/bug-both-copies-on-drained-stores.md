# Both copies of a frame can go to drained stores

Found by a model testing the stores from outside. **It is open, and no fix was tried.**

Two of four stores were drained, the only coordinator was killed, and a scan went on sending to its four ingest URLs. The drained stores were removed before any leader
had moved their new copies. Each row is of 245 acknowledged frames. None was lost with the leader up, or with the frames sent 4 s later.

| Trigger | Lost | On faf02e4 | Cause |
|---|---|---|---|
| The drained stores restart | 6, 8, 7 | 34 | A store first reads the drains in the ledger after 1 s |
| They wake from a pause | 8, 7 | Not run | It acts on its old orders for that second |
| The other two stores restart | 34, 34 | 27 | By the code, `on_two` falls back to draining stores for both copies |

The first row lost none before 215d1fa, but that version [lost frames in another way](bug-cut-off-store-keeps-frames-after-its-drain.md).

**To try.** Read the drains before the first frame, or in its commit. Answer 503 if both holders would be draining.

**Tests.** Those of `tests/known_issues/test_drains.py` are expected to fail, for the first and the last row. The pause has no test.
