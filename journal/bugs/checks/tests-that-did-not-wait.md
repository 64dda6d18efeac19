# More tests that could fail by chance

**Found by** a model that looked for others like [the one that read figures early](test-read-figures-early.md). It ran most system tests on five overbooked cores,
with a copy of the source that delays reports, workers' figures, news of saved frames, upkeep and manifests by up to 0.8 s.

| How it showed | Cause | Fix |
|---|---|---|
| `test_a_worker_that_cannot_compute_stays_up_…` failed with the delays, just after its alarm | It read the state once, and a status may trail its frames by 1.5 s | It first waits until the status counts every frame |
| `test_a_manifest_that_the_archive_lists_but_does_not_give_…` failed once without them: a rebuild found a scan that it was to lack | The helper `archived` waited for empty stores. They are also empty just before the manifest passes through one, and the cluster stopped with that copy there | `archived` also waits until no audit is pending. About 50 tests use it |
| Full runs by hand had Hypothesis's profile `default` | It fixes its examples only where `CI` is set, so those runs never tried the ones that CI would | `.ci/run` sets `CI` |

**A race in the product.** One test of two senders got a mixed scan in 12 of 37 runs, on those cores and without the delays. That was
[a bug of its own](../admission/burst-outruns-its-own-refusals.md).

**Left alone.** Five tests failed with ten jobs on the five cores: the rehearsal of the deployment guide, one of trays, two kills of a leader with a standby, and an upgrade under load.
The last three ended at their time limits, and the rehearsal's ledger took 32 s for a write. That points to a plain lack of CPU.
