# A power cut took a bridge's last five seconds

Admitted in the manual. A model testing the bridges from outside showed it with a simulated cut, and once saw a scan with no frame left stay in the spool.

**Cause.** A frame was synced only after it had waited for 5 s. An empty scan "had no flats", and so waited for some at every start.

**Fix.** A frame is synced after 1 s. A scan that cannot be declared and has no frame left is reported as lost, once, and nothing is lent across it.

**What no fix can keep.** [The argument for a kill](../../spool-drafts.md#what-no-bridge-can-keep) holds for a power cut, with the end of the sync in place of the end of the copy. The detector does not wait for either.
A bridge is *behind* when frames come faster than its disk or its CPU takes them. The surplus then exists only in a queue in memory, and a pvAccess camera cannot be slowed. Those frames were never acknowledged, and each gap is listed.
Syncing every frame at once would shorten the second further. It was not chosen, since the disk would then have to write the whole stream, and one that cannot would put the bridge behind.

**Cost.** Frames that the cluster takes 1 to 5 s to acknowledge now reach the disk. That was not timed.

**Tests.** The first two in `tests/bridges/test_stranding.py`.
