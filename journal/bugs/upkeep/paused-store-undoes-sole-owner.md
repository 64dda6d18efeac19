# A store that woke undid `sole-owner`

**Found by** a model that read the code. Another then showed it on a real cluster, by stopping a store while its draft of the identity file was open.

**How it showed.** The other stores noted `sole-owner` and removed it. The first then woke, and its draft made the archive an inherited one again, so deletions would wait for a second `touch`.
The same race could put back an older mark or older seals.

**Cause.** Each store read the file, changed it and renamed its draft over it, with nothing to order them.

**Fix.** A compare-and-swap. A writer makes its draft, removes all others, sees that the file is as it read it, and only then renames. Of two that overlap, one finds its draft gone or the file changed, and begins again.
That also clears the drafts of stores that died.

**The first fix could livelock.** A model testing it from outside slowed the archive's syncs to 0.7 s (`identity_livelock`). After a restart of the ledger, eight stores wrote drafts without end, and nothing was archived.
A writer whose own draft had been removed still removed the others', in the midst of their syncs. Now only one that can still win removes any, and a loser rests at random.

**Dropped.** A lock: a paused store would hold it, and not every shared file system has them.

**Cost.** Each rewrite, at most one in 10 s for each store, makes and removes a folder for the drafts. They lay beside the identity file at first, but that folder has an entry for every scan, and is slow to list.

**Tests.** `test_a_store_that_wakes_does_not_undo_the_operators_word` and the two after it, in `tests/ledger/test_archive_owner.py`.
