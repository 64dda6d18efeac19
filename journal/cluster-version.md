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

## What is left

`tests/upgrade/test_rolling.py` rolls a cluster to a release that differs only in its span, while a scan is open. No test yet rolls under load to a release with another format and another engine, and the checker draws no mixed versions.
A scan is tied to one engine, so such a release must keep the old engine for as long as the cluster has the old version.
A node can be sent a new format a moment before its stamp is on its disk. The cluster still refuses the old release on that disk.
