# Five ledgers with one bad disk waited for a member that had lost its vote

**Found by** a model testing backups and restores from outside (`five_one_dead_one_blank`).

**How it showed.** One member was long dead. The four voters restarted together, one on an empty disk, and the ledger waited for the dead one. Nothing was lost.

**Cause.** Unless every voter had its copy, all members had to be heard. The blank disk and the silent one might have been the only voters of a later generation.

**Fix.** That generation would have opened only after the other voters had noted that they follow it. If two or more copies have no such note, and none was put back, one blank or damaged disk is borne.

**The first fix let an old disk win.** It took any voter without a copy for the one bad disk. A model testing it from outside cut the power while a sound voter was rejoining, and gave another its old disk
(`old_disk_beside_a_joiner_wins`). The ledger went on without the newest copies, until the marks raised the alarm. A disk that vouches, or that etcd will not open, is no fault, so it no longer counts.

**What stays.** If that very start is cut short, the notes are there, and the ledger waits for the silent member. It cannot know that the generation never opened.

**Cost.** None.

**Tests.** `test_of_five_one_bad_disk_makes_nobody_wait_for_a_member_without_a_vote` and the one after it, in `tests/ledger/test_lineage.py`.
