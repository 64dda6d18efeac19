# One group could use up a node

Found by a model testing access from outside. Scripts: `access/idle_connections_shut_store`, `access/unread_lists_bloat_coordinator` and
`access/store_allowance_is_per_process`. The five greedy groups were admitted in [store-memory](../../store-memory.md).

| How it showed | Cause | Fix |
|---|---|---|
| With 4,096 idle connections, a store answered nobody and could not open its disk | Stores and ledgers had no bound. A coordinator's closed the oldest, whoever's they were | `net/crowd.py`, on all three. Groups get max-min fair shares, and lose their idlest first. A store's processes post their counts in shared memory |
| 150 unread lists grew a coordinator by 1.1 GB, for good | Nothing counted or timed an answer | `net/answers.py` charges large ones to an allowance, and gives each piece 30 s. With 600 such lists it peaked 36 MB higher |
| One group had 320 frames of 8 MiB half sent, in place of 64 | Each process had its own allowance | The books are in shared memory |
| After five groups of crawling requests, a sixth got one request at a time | A dynamic threshold evens out only as requests end | A request that has taken 2 s gives way, if its group holds most and another is starved |

**Options that lost.** A sixteenth of the allowance for each process would leave an idle store, which uses one process, with four frames. A second threshold
on the reserve only moves the shortage from the sixth group to the sixteenth, and shuts all out sooner.

**Cost.** A request whose body must be waited for posts its process's books twice, and a frame also sets a timer. Each store process counts its connections four times a second.
A large answer is copied once more. None of this was timed. A refused answer has been computed in vain.

**A regression.** The books were first [behind a lock](../upkeep/paused-helper-freezes-store.md).

**Tests.** `tests/net/test_crowd.py`, `test_answers.py` and `test_allowance.py`, and `tests/system/test_slow_groups.py`.
