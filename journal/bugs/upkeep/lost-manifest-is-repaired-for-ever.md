# A scan without a manifest was under repair for ever

A model that followed the steps for restoring data saw it once. `ready` timed out on "the repair of 6 scans", and never said `Data is LOST`.

**Cause.** An audit begins by reading the manifest. Each store reported that copy as missing, and each report queued another repair. It showed only once the leader no longer had the scan in memory.

**Fix.** Such reports queue nothing for a scan whose manifest is known to be lost. Every survey still audits it, as it does all scans with losses.

The first guess was that a segment's audit failed on its series' manifest. But plain scans were stuck too, and no audit failed.
Letting `ready` speak while repairs are pending would have told the operator to stop the next store too soon.

**Cost.** Files that are put back into a running store are noticed at the next survey.

**Test.** `test_ready_tells_of_a_lost_manifest_until_the_folders_are_back`.
