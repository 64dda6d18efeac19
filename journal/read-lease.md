# Serving a published slice without a ledger write

Every answer of the leader waited for a fenced write that began after it. For a slice that is one synced transaction on
two disks for each burst of readers, and a slow ledger disk made slices of last week slow to read.

That write proved two things: that the publication has landed, and that nobody else leads.

## What could go wrong without it

- **A publication that never lands.** The farm is ahead of the ledger. If a reader got slice 7 and the leader then died,
  the next leader would answer `not_final`, against promise 4. So an answer names the ledger keys that it rests on, and
  is still held back while any of them is in a write that is queued or under way. Writes land in order, so the scan's
  acceptance has landed too.
- **A stale "yes".** A landed publication never changes, so even a deposed leader gives the right bytes. The one thing
  that can make its answer wrong is a deletion under the next leader, after which every request must get 410.
- **A stale "no".** `not_final`, 404, 410, statuses and the feed could all contradict a newer leader. They are settled as before.

So all that is needed is to know that no other leader exists yet.

| Option | Verdict |
|---|---|
| Read the leader's key in place of writing it | The first plan, and wrong here. Our ledger stamps and syncs every transaction, reads too, so that it can tell when it has gone backwards. It would have been the same write under another name |
| A true ReadIndex in the ledger | It needs no clock, but has to pass by that stamping in both back ends, and still costs a round trip to a majority. Not built |
| Wait for the next beat | No more writes and no clock, but up to 0.2 s for each read. Not built |
| Let stores refuse deleted scans | They hear of a deletion late, and one that is cut off never does. Not built |
| A read lease (chosen) | No call at all. It relies on clock rates, as the revocation of tokens already does |

## Why the lease is safe

A standby replaces a beat only if it has seen that very value for 0.4 s. That is its shortest wait, after a stall of
the ledger. It can only have seen the beat after the leader first sent it. So for 0.4 s from that sending, nobody else
leads. The leader takes 0.36 s, which allows for a tenth of difference in rates. Takeovers are no slower.

- The lease counts from the **first** attempt at a write. `proven_at` counts from the last, and would have been wrong: the first
  may have landed long ago with its answer lost, and the standby may have been watching it since.
- It uses `CLOCK_BOOTTIME`, which runs on during a suspend. A paused process wakes with no lease.
- A coordinator that finds its own name takes over at once. It holds that port, so the earlier life answers nobody.
- A pause between the check and the sending is harmless, since the request began before the deletion.

The leader writes 0.2 s after its last write landed, so the lease is unbroken while a write takes under 80 ms. When it
lapses, a read waits for a write as before.

What is left is a virtual machine that is frozen together with all its clocks, and never told. For at most 0.36 s after it
wakes, it could redirect a reader to a slice of a scan that was deleted meanwhile. The store serves that only if it has
not yet erased the scan, which is the limit that signed links always had.

`tests/coordinator/test_read_lease.py` has the stories.
