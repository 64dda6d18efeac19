# A distant or impatient sender kept a later group out of idle stores

Found by a model testing access from outside. Scripts: `access/distant_sender_starves_others` and `access/aborted_uploads_starve_others`.

**How it showed.** While one group's bodies took 0.3 s each, or were given up after 0.4 s, every frame of a later group got 503.

**Cause.** A body counted against the store's window from when it was asked for, until it had taken 0.5 s. Shorter waits looked like a queue, so the window shrank to
the earlier scan's bodies alone.

**Fix.** If another group waits while under half of the window has really come, a body stops counting after 0.1 s, and so do its group's next ones. The same holds
for 2 s after a group gives up a body in that state. Such bodies queue again once they have come, so the order at the disk stays.

**Options.** Never counting another group's arriving bodies is simpler, but gives a later scan half of a store whose disk is the limit ([store-gate](../../store-gate.md)).

**Cost.** Where a store's own network link is the limit, groups now share it and do not go in order. A store cannot tell that from a distant sender. With one group nothing changes.

**Test.** `test_one_groups_bodies_never_keep_another_out_of_an_idle_store`, in `tests/store/test_gate.py`. An older test there had another group wait 0.5 s behind slow bodies,
which is this bug. It now checks that wait within one group.
