# Six lesser faults of `rebuild`

Found by a model that tested recovery from outside, but for the last two, which came from reading the code.

**How it showed.** A failed re-run came back as cancelled. A cancelled series listed no gaps. A second run printed an interrupted one's result. After a change of the secret, archived scans were called another cluster's. An unmounted second tree went unnoticed. A scan that a rebuild had halted stayed stalled if the leader died.

**Cause.** In that order: `how_far` tied a failure with the rebuild's own cancellation; adopted segments were not shown to their series; an outcome was kept until it was collected; the second tree's identity file counted; nothing asked; a new leader woke only scans with new frames.

**Fix.** Each of those is put right where it arose. An outcome is kept for 2 s. The first script then met a race: an audit dropped a manifest that said nothing new, and the rebuild called it lacking. Such a one is no longer read again.

**Cost.** A halted series that lacks frames still waits for its next frame, or for the rebuild to be run again.

**Tests.** `tests/coordinator/test_rebuilding.py` and `tests/system/test_rebuilding.py`.
