# Membership, placement and racks

## The problem

Fifteen files read the list of stores, and each compared machines in its own way. A rack's loss could take both copies of a frame.

## The seams

`model/membership.py` answers which stores there are, and their machines and racks.
`model/placement.py` has the one function that chooses stores, for any number of copies. It ranks by the caller's faults, then by rack, then by cost and room.
Writers cannot use it directly, since they must replace a peer that turns out to be silent. They take `failure_domains` from the same module, and the hedger keeps to those.

`archive/objects.py` is what an object store must offer. Besides put, get, list and delete, ownership needs a conditional put, and a way to tell a copy of the archive from another name for it.

## Whether a rack is a hard rule

| Option | Why not |
|---|---|
| Always | With two racks, the loss of one would stop all frames |
| Only as an order of preference | A hedge, or one full disk, would put both copies in one rack with no fault to excuse it |
| **While the leader hears two racks, and with just two also unless one refuses** | Chosen. Audits move the copies that share a rack afterwards |

These were weighed on paper. A layout notes when only one rack answered. Such scans therefore count as whole while the other is away, and are audited as soon as it is back.

## Left to do

