# Joining and leaving without a restart

## The problem

Each node read the list of nodes once, from its own file. Adding a store meant new files everywhere and a rolling restart, and a ledger member could not move at all.

## Options

The first is what 0.8.0 did, and the last was built. The others were weighed on paper. The counts are for adding one store among N nodes.

| Option | Files to install | Restarts | Time | Verdict |
|---|---|---|---|---|
| New files everywhere, and a rolling restart | N + 1 | N | 36 s for 8 nodes, so about 8 minutes for 100 | It still works |
| Nodes read their files again on a signal | N + 1 | 0 | | No. The operator must still visit every machine, and nodes disagree until the last visit |
| A store that reports to the leader is a member | 1 | 0 | | No. A trial's store, or one that has left, would join by being started |
| The whole list lives in the ledger | 1 | 0 | | No. Nodes need a list to find the ledger, and editing all files would stop working |
| **The ledger holds the changes, and each node lays them over its file** | 1 | 0 | 3.2 s, with the store's start | Chosen |

The times are from one run of `python -m tests.system.measure_recovery 100`, on three cores that two other clusters shared.

Each node also keeps the changes in `DATA_DIR/members`. It may need a moved member's address before it can ask the ledger for anything.
A name that has left stays out whichever files list it, so that an old file cannot bring a drained store back.

## What is left

- Going from three ledger members to five still needs a stop.
- A worker needs one running coordinator in its own file.
- That data evens out to within ten points is shown in simulation only.
