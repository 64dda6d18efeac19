# An upgrade mixed two engines, failed scans, or halved their workers

**Found by** the project itself (A39, A62), and by a model testing upgrades from outside.

**How it showed.** Two fixes changed some slices' bytes under the old name `fourier-8`. With workers of both releases, one scan got 16 rows from each, and a lost slice of 0.9.0 stayed lost. A lost slice of 0.8.0 went to a worker of 0.9.0, and the leader then gave up on it.
A new name alone would have brought back the admitted faults: a half published scan failed with its last old worker, and each engine had half of the workers meanwhile.

**Cause.** A release ran one engine, and new scans got the one that most workers had.

**Fix.** A worker runs `fourier-6` to `fourier-9`, and reports a fingerprint for each, which it really computes. Orders name a scan's engine, and the class of its settings carries that into the few places that differ. New scans get the engine of the cluster version, so going back stays possible until `finalize`. To a leader of 0.9.0, a new worker is one of its own. The vote, its alarm and a step of the manual are gone.

Giving new scans the new engine as soon as most workers have it was weighed. Going back would then fail those scans. A field in the settings was ruled out, since nodes of 0.9.0 refuse unknown ones.

**Cost.** Until `finalize`, new scans keep the faults of `fourier-8`. A worker's own test computes four probes a minute in place of one, at about 0.1 s each. A half published scan of 0.7.0 with ring removal, or of an earlier release, still fails, as the changelog's steps for those releases say.

**Tests.** `tests/coordinator/test_new_engine.py`, `tests/upgrade/test_under_load.py`, and the last in `tests/engine/test_previous_engine.py`, whose digest comes from a298c45c.
