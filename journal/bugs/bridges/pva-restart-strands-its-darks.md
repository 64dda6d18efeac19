# A clean restart just after a scan's flats left the scan in the spool

A model found it by counting the scans that `pva_restart_drops_next_projections` begins.

**Cause.** A pvAccess bridge that stops sets its leading flats and darks aside, and no later start looked at them.

**Fix.** The state lists them, with the group, the camera's latest id and stamp, and the stamp of `StartScan`. If the next start finds all of those unchanged, it reads the TIFFs back. Otherwise the scan waits as before.
Keeping them as a protocol's memory was not chosen, since 0.9.0 would refuse such a spool.

**What is left.** After a restart amid the flats or darks, the earlier part stays aside, and the exit status is 3.

**Tests.** `tests/bridges/test_pva_restarts.py`.
