# A result did not name its angles, nor a centre its frames

Found by a model that read the code while planning to fetch bands before their records. No run had shown it.

**Cause.** `inputs_digest` covered the frames' pixels alone. If the ledger was lost, a frame that had a record but no acknowledgement could come back with another measured angle.
A rebuild then listed the old slices again, and a worker that outlived the loss could publish from its old sums. That worker also took in other pixels for a slot without redoing its sums, and the leader took any centre.

**Fix.** From `fourier-10` on, the digest covers the angles. Earlier scans keep theirs, since older workers and sidecars have it. A centre names all the frames that its worker knew of, and is passed over unless those are saved.
A worker that hears of another frame or centre than it has begins the scan again.

Test: `tests/coordinator/test_inputs.py`.
