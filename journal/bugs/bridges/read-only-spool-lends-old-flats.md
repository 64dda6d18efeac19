# After a read-only spool disk, `previous` lent older flats

Found by the model that mended [the same for a full disk](full-spool-disk-forgets-previous.md), by reading its fix. The fix below is that of 0.8.0. It was replaced by [lending nothing across a restart](../engine/old-centre-and-darks-lent.md).

**How it showed.** A bridge went on delivering scans while it could not write its state. After a restart, a scan without flats got those from before the fault.

**Cause.** A read-only disk keeps the old state and its seal, byte for byte.

**Failed attempts.** Lending nothing after an unclean end misses a run that never wrote, and stops lending after every crash. Lending nothing across any restart would break what `previous` promises,
and stopping at a failed write would lose frames that the cluster could take.

**Fix.** Before it borrows flats from a scan of an earlier start, the bridge lists the group's scans with its prefix. If a name has a time between the two scans at which the spool knows none,
the scan stays in the spool, and the message names the unknown one. That one does not lend by itself, since it may be another bridge's.

**Cost.** [A listing](../engine/held-scan-gets-old-flats.md) for the first scan after a start, and one more list of names in the state. Two bridges with the same group and prefix take each other's scans for lost ones,
so after a restart their scans without flats wait until new flats are taken or `--flats-from` is given.

**Still open.** The unknown scans may not be among those listed: they never reached the cluster, were deleted or had another prefix. In the first case nothing anywhere records them, so no fix is possible.
`test_flats_that_neither_a_read_only_spool_nor_the_cluster_took_do_not_give_way_to_older_ones` in `tests/known_issues/test_bridge.py` is expected to fail. [Older darks and centres are still lent](../engine/old-centre-and-darks-lent.md), and the warnings name their scan.

**Tests.** `test_flats_that_a_read_only_spool_kept_off_the_record_do_not_give_way_to_older_ones` and the one after it, in `tests/bridges/test_previous.py`.
