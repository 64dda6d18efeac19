# After a read-only spool disk, `previous` lends an older centre and older darks

Found by a model testing the fixes of bridges from outside, with `centre_and_darks_lent_past_unknown_scan`.

**How it shows.** Scan 2 is taken while the spool is read-only. After a restart, scan 3 gets the centre and darks of scan 1, which its warnings name.

**Cause.** [The cluster is asked for unknown scans](../bridges/read-only-spool-lends-old-flats.md) only before flats are borrowed.

**The kind is wider.** A bridge that is simply stopped sees nothing either. Flats that are taken meanwhile are in no spool and on no cluster,
so no search can find them. To the next start, "nothing happened" and "everything changed" are the same input.

| Option | Why not |
|---|---|
| Ask the cluster before lending darks and centres too | It finds only scans that reached it under the same prefix, and takes another bridge's scans for lost ones |
| Lend across a restart if it was short | A guess. Flats take seconds |
| Treat the first scan after a restart like the bridge's very first | It gets a dark level of zero, which is mostly worse than old darks, and the exit status is 0 |
| **Lend only within a stretch that the bridge has watched. A scan that needs older flats or darks waits, and the log names them** | Chosen |

**Fix.** `Assembly.lose_track` marks a gap. Every start calls it, and a protocol does whenever it may have missed something. Each scan records the last gap before it
when it is taken, so a kept scan still borrows rightly from its own stretch after any number of restarts. A centre is searched for instead, which needs no one's help.
The file `seal`, the listing of the cluster and the parsing of times in names are deleted. Darks that were all lost now block lending, as flats did.

**Cost.** After a restart, scans without flats of their own wait until new flats are taken or `bridge deliver` names a lender. A detector that never takes darks is not affected.

**Tests.** `test_no_flats_or_darks_are_lent_across_a_restart` and the two after it, in `tests/bridges/test_previous.py`. The expected failure that they replace let a scan without darks be delivered.
They require that it waits.
