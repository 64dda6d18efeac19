# One handshake, and a cluster version

## The problem

None of the releases from 0.5.0 to 0.8.0 could be installed one node at a time. Nothing compared versions, so three separate checks
guessed at an old peer from a missing field: in the ledger's requests, in its members' statuses, and in the stores' reports. Workers had none.
A node also stamped its folder with the new format as it started. So an operator who tried one node learnt that it could not join, and could no longer go back either.

## The choice

- There is one number, the cluster version, and a folder's format is that same number. A release works at a span of versions. For 0.9.0 it is 6 to 6, and the next will have 6 to 7.
- Every request between nodes and every answer has one header, with the span, the version in force and the release (`net/handshake.py`). It replaces the three checks.
- The ledger holds the version. Stores and coordinators read it once, as they join. After that it spreads in the header, since it only rises. So workers, ledger members and a store's helper processes need no way of their own to learn it.
- A call on a WebSocket is checked again each time, because the socket may be older than the last finalising.
- A store or a coordinator stamps its folder once the ledger has answered it. A ledger member writes as soon as it runs, so on an old folder it first waits: for a majority under etcd, and for a coordinator's call under SQLite.

## Options that lost

| Option | Why not |
|---|---|
| A greeting when a connection opens | It adds a round trip, and a store moves connections between its processes, so the outcome would have to move too. The header is 41 bytes, and both ends parse each distinct head only once |
| Raise the version as soon as all nodes are new | The operator could not try a release under real load and then go back |
| Every node reads the version from the ledger in a loop | Workers have no key for the ledger, and each read costs etcd two writes |
| Stamp at the first handshake that succeeds | Two stores that were upgraded by mistake would greet each other, and stamp their folders |
| Take a peer's oldest version as the one in force | One node that is two releases ahead would finalise the cluster |
| Let 0.9.0 work beside 0.8.0 | It would have to write the old records and speak the old messages, for one step |

## Adding a format

Raise `KNOWN.newest`, and describe the version in `model/versions.py`. Always read the new format. Write or send it only where `handshake.version` has reached the new number, and give a pure core that number as an input.

## A release with a new engine

The first plan was that the next release must keep the old engine until the upgrade is finalised. A real roll showed what happens if it does not.
The test copies this tree, gives the copy another format and an engine with other bytes, and rolls to it while scans and series run. Messages, stamps and formats all mixed.
But an upgraded leader refused new scans with "No worker is running", since it gave each its own engine. By the code, workers first is no better: running series fail when the last old one goes.

| Option | Verdict |
|---|---|
| Every release carries the engine before it, and a scan's orders name one | Not built. It loses no capacity, but a worker must run both at once while old scans end, and nothing in 0.9.0 would exercise that. A later release can still do it, with no change here |
| Old scans change their engine halfway | No. One volume would have two engines' bytes |
| **New scans get the engine that most workers run** | Chosen. Forward, back, forward and finalising took 33 restarts of 11 nodes, with no refusal and every slice equal to its own engine's reference |

- It counts workers, and not cores. Otherwise the last old worker could still be the majority, and nothing would warn before its restart.
- Only a worker of another release, whose engine has another name, can outvote the leader. The same name with other bytes is a faulty machine, as before.
- Health names the scans that need the other workers, and `ready` waits for them.
- A scan with slices used to fail as soon as its engine's last worker was silent for 2.5 s. In a roll, one pause would do that. It now waits until the leader forgets that worker, after two minutes.

## What is left

In the middle of such a roll, each engine has only half of the workers, so scans that were accepted before can be late. A series that runs for hours holds the roll up for as long.
A node can be sent a new format a moment before its stamp is on its disk. The cluster still refuses the old release on that disk.
