# Groups' tokens

*Later:* stores no longer hold the key that signs tokens, and know them by their hashes. See [roles](roles.md).

## Problem

Stores must check a token without the coordinator, at 100 frames a second and more, and a revocation must hold on every
node, through pauses and partitions. A frame already costs one ledger call of 3 to 18 ms (`src/slicefarm/ledger/README.md`).

## Options

Only the last was built. The others were ruled out by argument.

| Option | Verdict |
|---|---|
| Signed tokens that expire | No revocation before they do, and wall clocks would decide. The fault tests move clocks by years |
| A list of revoked tokens in the leader's orders to stores | Frames are saved while no coordinator leads. A store would have to fail open then, or stop |
| A condition in each frame's own transaction | Free for the commit, but a revoked sender would still write copies, and reads would need a second mechanism |
| A ledger read for every request | Doubles the ledger's load. Every read goes through etcd's log |
| Every node polls a list | Idle nodes, such as 64 stores beside workers, would load the ledger all day |
| **A signed token, and a lease on the ledger's word about it** | Forgeries cost no ledger call. A token in use costs each node at most two calls a second, in the background |

The lease is 2 s from when the node *asked*, so an answer that was long on its way is not fresh. A revocation waits it
out before answering. That turns "within 2 s" into "never after the answer", which an outside checker can judge without
a clock. A ledger election takes up to 1.2 s, so a shorter lease would make readers wait for it.

Fourteen groups streamed 30 frames a second each to three stores with etcd and TLS, on a machine with a load of 65 to 75.
The median acknowledgement took 24 to 41 ms with groups' tokens and 24 to 37 ms with the operator's, in four runs each.
The p99 was 0.09 to 0.4 s and 0.12 to 1.1 s: the load hides any difference.

## Links

A link that never expires would outlive a revocation. An expiry would need clocks. So the guard signs each link anew
for the token that asked, and the store checks that token like any other. The price is that a store needs the ledger
to serve a group's link. The operator's links need nothing, as before.

## Traps

- Senders take a store's pulse with an empty request, to tell a paused store from one that waits for the ledger. With a
  group's token that request would itself wait for the ledger. A path with no route is now refused without asking.
- Issuing by POST would make a second token whenever the client repeats after silence. It is a PUT with the caller's id.
