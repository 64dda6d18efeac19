# Who gets the room on the stores

## The problem

Four stores were 80% full, and one stayed away for longer than `repair_after_s`. Repair filled the other three to the last byte, and an accepted scan stalled.
When the store came back, the surplus copies were dropped from it, since the records now named the others. Room on one store is no room for two copies, so every scan was refused from then on.
A plan had checked once that a target had room for one blob, and then sent it up to 512.

## What was built

| Change | What it does by itself |
|---|---|
| Each copy is charged against its target when it is planned, and again when it is made. The charge stays until the store's second report after it | Four audits at once, planning on one stale report, no longer pass a limit together. Admission sees the charges too |
| Each store keeps the same share of its free space for running scans, and never more than one copy of them | The accepted scan finishes while the store is away |
| Copies that stand in for a silent store's, and moves, stop at 90% | New scans are accepted during the outage |
| A surplus copy leaves the fullest store | After the return, the four stores were at 85, 88, 80 and 79% in one run, and at 75, 83, 89 and 84% in another |
| Ended scans move from fuller stores to emptier ones, from a gap of ten points down to six | It covers what the last cannot: a disk that comes back empty, an undone drain, and a new store. Four idle stores of 300 MB, in memory, went from 6, 60, 62 and 57% to 42, 45, 50 and 50% in 6 s |

Room for pairs is now what is certain however writers pair the stores: half of all but the emptiest domain, or the second emptiest if that is more.
The old formula assumed the best pairing. For 4, 4, 4, 10 and 100 units free it promised 22, of which 11 are certain.

## What failed

- **A mark at 90% of the file system** would stop all repair on a laptop whose disk other programs have filled. It is taken of what the cluster holds, plus what is free.
- **Drains were first allowed past the mark**, since the operator asked for them. A model testing from outside drained one of four stores at 80% and undid it, which left 21, 100, 100 and 100%.
- **Repairs first left stalled scans their room.** That reservation no longer expires, so one abandoned scan kept a cluster that was a quarter full at single copies for ever.
  Data on one machine is the worse evil. A stalled scan that resumes may now have to wait for the store's return.
- **Balancing gives each scan one turn**, because unlike racks can never get even. The end of a drain did not renew the turns at first, so nothing moved back.

Refusing a drain that cannot fit was not built. The leader does not know how much of a shared disk is the store's own.

## Left to do

Writers still take turns at the stores, whatever their room, so unlike disks are evened out afterwards and not as they fill. Balancing under load has not been timed.
