# One planner for upkeep

## The problem

Five finders of trouble each decided for themselves what to queue: the comparison of ended scans, the watcher of running ones, the search for leftovers, the search of the archive,
and a second walk over all scans for each dead store's drain. Archiving, erasing and repair shared four turns, and gave way to each other by four timers.
Their tests called private methods, so they held the structure still and said little about outcomes.

## Options

| Option | Verdict |
|---|---|
| One pass that looks at everything, and one plan from it | No. A pass over years of scans takes minutes, running scans need a look within a second of a store's restart, and the archive may hang |
| Auditing every running scan every few seconds, in place of a look | No. `audits_pending` would never be 0 |
| Counting a dead store's drain from the queue of audits alone | No. An audit that puts off a change of holders is no repair, so the count could reach 0 too early |
| **One paced loop, run for three kinds of look, and one pure planner that all of them report to** | Chosen |

Only the last was built. A dead store's drain now takes its suspects from the survey, and still proves each by its records.
The archive has a queue of its own: erasing first, then the scan that is under way, then the rest. So a backlog frees the stores scan by scan, and scans that wait are audited like any other.
The ledger has a key for each forgotten folder. Before, it had 50 ids a store and a digest, which a takeover could not match once one folder had been moved.

## Counts

These are for `coordinator/core/upkeep/`, the shells of upkeep, `manifests.py` and `salvage.py`.

| | 0.8.0 | Now |
|---|---|---|
| Named constants | 67 | 56, of which four are new, for room and balancing |
| Endless loops in the source | 11 | 7 |
| Lines of the auditor | 516 | 307 |
| All lines | 2,573 | 3,136, with room, racks, balancing, and the events that were in `farm.py` |

Planning a scan that is in order took 13.3 to 17.0 µs a record once it used the general placement function, and was 43% of a leader's CPU at 20,000 tiny frames a second.
Passing over the slots that are in order, by operations on sets, makes it 1.0 to 1.6 µs, in three alternating runs on a busy machine. The two gave the same plan for 30,000 random cases without racks.

`tests/coordinator/world.py` runs the leader's real shells on stores in memory, with a clock that jumps. The tests of the deleted timers became stories there.

## Left to do

- A scan that has its turn in a hung archive cannot be audited for up to 30 s. That is at most two scans.
- The leader still calls every store once a second, and every store of the tier once more for the archive.
- `Auditor._audit` is still long, though `absences.py` now judges losses, and `restored.py` has the cases of a restored ledger.
- The four kinds of manifest remain. Each covers a moment at which a backup could otherwise lack one. They now share one rule for being named in a header.
- The look at a running scan lists all its blobs. A summary of the records that are older than a few seconds would do.
