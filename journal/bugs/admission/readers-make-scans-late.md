# Readers of single slices, and previews, made queued scans late

A model that checked 0.11.0's promises from outside found it, with `breaches/readers_make_scans_late`. Scans with a deadline of 20 s queue for a link of 2 MB/s, beside four readers.

**Cause.** A trace of the leader's rounds showed five leaks.

1. A scan that nobody awaited was free to pass, so the first reader of each was told to the worker at once, whatever the earlier scans had lost.
2. They were charged for the time in which a row was allowed to pass, often one tick. But all awaited rows set out in that tick, and one that was packed already took its batch of eight along.
3. A scan lent its share even if its deadline needed it.
4. Previews got a tenth of a full link, and one that no worker could make yet was ordered for nothing.
5. Previews' bytes were not counted as traffic. So the link looked idle and later scans were let through, or it looked slow and rows were backed up.

The first guess, that scans with nothing to send yet were not charged, was true but small.

**Fix.** Each row and each preview is paid for before a worker hears of it, by every scan that it holds up. A scan lends at most a second, and only what it would have left of 85% of its deadline on 80% of the link.

| The longest tail, s | Slices | Previews |
|---|---|---|
| No readers | 20.5 | |
| Before | 30.6, 33.2 | 23.4 |
| Paying first, with no regard to the deadline | 21.6, 22.5 | 43.2, in a storm of backups on crowded cores |
| With it | 20.5 | 20.6 |

The first scans of this rush just miss 20 s without readers too, since the link carries less than its stated rate.

**Cost.** An awaited row that would pass another scan waits for the next round, up to 0.1 s in a small cluster. While the queue has no time to spare, it keeps its turn, and previews get 409.

**Tests.** `tests/coordinator/test_readers.py`, and `tests/system/test_readers_of_a_queue.py` in the simulator.
