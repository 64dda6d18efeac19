# How the coordinator stays right

*Later:* a published slice is served under [a read lease](read-lease.md), and the manifest became [a blob](history.md) after all.

## The problem

A paused leader does not know that it was replaced, a timed-out write may land later, and a new leader must not redo
the running work. Each could be handled where it arises, with a check in every handler. That is many chances to miss one.

## Answers wait for a write

| Option | Cost | Trouble |
|---|---|---|
| Write first, then change memory | One round trip for each change | Every event needs a state for "being written", and two results for one row race |
| Trust a lease on the lead for reads | None | Right only while clocks behave, and clock jumps and pauses are in the fault model |
| **Change memory, queue the write, and hold every answer until a later fenced write has landed** | One shared round trip for each answer: 3 ms on SQLite, 18 ms on etcd under load | A leader that cannot write throws its whole state away |

The third needs one wrapper, in `coordinator/node.py`, and the core knows nothing of failure. All waiting answers share one
write, so hot readers do not multiply the ledger's load.

The starting design let a published slice be served with no proof of leadership. We ask for the proof anyway, because a
deposed leader could otherwise hand out a slice after its scan's deletion was acknowledged. The price is that nothing is
readable while the ledger has no quorum.

## Reports and orders state everything

Grant, renew and revoke messages each need an acknowledgement and a story for their loss. Instead a worker reports all its
tasks, and the answer lists all that it should hold. Adoption after a takeover is then the ordinary path. In the test
with 2,048 pending slices, a new leader adopted all 18 running leases.

The farm's clock stands still while the process is paused or cannot write. Otherwise a leader that wakes would expire
every lease at once, and deal the whole scan to the first worker that reports.

## No watches

The coordinator must learn of saved frames within milliseconds. An etcd watch hangs silently on a paused member, and the
SQLite ledger would need one too. So the store that commits a frame tells the coordinator, as a hint. For hints that are
lost, the coordinator reads the first 64 missing slots, and 16 at random, twice a second.

## Names and ids

Blobs, leases and results name a random id and not the scan's name. A leader can deal a scan whose acceptance never lands,
and the name can then be accepted with other settings. With ids, a worker's old sums cannot be taken for the new scan.
Names also stay out of file paths.

## The manifest is a ledger value

The starting design folds an ended scan's records into a blob on the stores. That blob would need its own holders, repair
and fetching before any of the scan could be read. One compressed ledger value needs none of that. By our arithmetic it is
about 110 kB for a Kestrel scan, so 150 scans a day take over a year to fill an 8 GiB etcd. Archiving will have to move it out.
