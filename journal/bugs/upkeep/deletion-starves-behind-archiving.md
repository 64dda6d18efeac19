# Deleted scans stayed in the archive while two others were being archived

Script: `deletion_starves_behind_archiving`. Found by a model testing the stores' fixes from outside. No release had it.

With two long archivings under way, 6 of 8 deleted scans were still in the archive after 65 s.

So that a hung archive leaves turns for repairs, deletions had been made to share the archive's two turns, and to try again after a second if both were taken.
Archiving takes its next round at once, so a deletion got in only by luck.

Now a deletion that is turned back keeps archiving from beginning a round for 3 s. In the script all 8 have gone after 11 s. A hung archive still takes at most two turns.

It costs archiving up to 3 s after the last such deletion, and a stream of deletions holds it up while it lasts.

Test: `test_archiving_gives_way_to_a_deletion_that_was_turned_back` in `tests/coordinator/test_upkeep.py`.

**That fix starved archiving in turn**, as a model testing it from outside found with `deletions_beside_bad_disk_stop_archiving`. A store with a hung disk refused each erasure,
so forty deletions asked for the archive every second, for ever. A deletion now takes one turn there, unless its files are seen again. The last test of `tests/coordinator/test_upkeep.py` shows that.
