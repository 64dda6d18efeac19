# Joining and leaving without a restart

## The problem

Each node read the list of nodes once, from its own file. Adding a store meant new files everywhere and a rolling restart, and a ledger member could not move at all.

## Options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| Nodes read their files again on a signal | No. The operator must still visit every machine, and nodes disagree until the last visit |
| A store that reports to the leader is a member | No. A trial's store, or one that has left, would join by being started |
| The whole list lives in the ledger | No. Nodes need a list to find the ledger, and editing all files would stop working |
| **The ledger holds the changes, and each node lays them over its file** | Chosen |

Each node also keeps the changes in `DATA_DIR/members`. It may need a moved member's address before it can ask the ledger for anything.
A name that has left stays out whichever files list it, so that an old file cannot bring a drained store back.

## What is left

- Going from three ledger members to five still needs a stop.
- A worker needs one running coordinator in its own file.
- That data evens out to within ten points is shown in simulation only.
