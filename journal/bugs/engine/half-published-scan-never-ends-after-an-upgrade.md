# A half published scan never ended after the engine's version changed

It was a known limit, and has no script. The fixes of [ring removal](ring-removal-splits-a-tube.md) and
[the weights](repeated-exposures-lose-their-weight.md) needed a new version, and so would have brought it about again.

**How it showed, and the cause.** A scan took a new engine only while it had no slice. Otherwise it waited for ever for a worker of the old one.

**Fix.** `keeps_bytes` in `engine/probe.py` says whether `fourier-7` makes the bytes that `fourier-6` made of a recipe. If so, the scan is finished. If not, it fails
with both engines' names, and keeps its frames for a re-run. Lost slices needed no change: they are recomputed by the present engine, and kept only if the digest is the published one.

**Cost.** A scan that is finished so names `fourier-7` in its recipe, although its centre may have been found by the old search.

**Tests.** `tests/coordinator/test_new_engine.py`, and `tests/engine/test_previous_engine.py`, whose digests are from release 0.7.0. In a trial, a cluster of 0.7.0 was stopped
with 4 of 160 slices published. The new code finished the scan, with the bytes of a fresh re-run. With ring removal it failed as it should, and its re-run completed.
