# After a full spool disk, `previous` lent older flats

A model that worked on the bridges found it, by filling a spool's disk to the last byte in mid-series. Both scans of that run were complete and right, through a restart. But the state on disk stayed as it was,
so the next start knew nothing of the scans since. A scan without flats then got older ones.

A full disk still lets a file be deleted. So the bridge removes the file `seal` when it cannot write its state, and puts it back when it can. A start that misses it lends nothing from before, and says so.

The cost is that scans without flats then stay in the spool until new flats are taken, and those without darks get a dark level of zero. A disk that has gone read-only keeps its seal, so this does not help there.
[That has its own fix](read-only-spool-lends-old-flats.md).
A scan that was finished meanwhile may be listed as unfinished by the next start. The test is `test_flats_that_a_full_disk_kept_off_the_record_do_not_give_way_to_older_ones`.

A restart while closing flats wait for the beam was suspected too, and is sound: `test_closing_flats_that_await_the_beam_survive_a_restart`.
