# Repairing copies without ever dropping the wrong one

*Later:* copies are kept in [packs](packs.md), a silent store has [a grace](full-disks.md#the-grace), and what has no copy left is [reported](losses.md).

## The problem

Lost copies must be rebuilt, slices must move to the tier, and the leftovers of hedged and conflicting writes must go. The
last is the dangerous one: a paused writer may still commit a copy that looks like an orphan, and a deposed leader's drop
may arrive after the new leader has counted on that copy.

## Options

| Option | Why not |
|---|---|
| Keep every store's inventory in the leader's memory | 10,000 entries a Kestrel scan, to be sent again at every takeover |
| Let each store look after the blobs it should hold | A store with an empty disk does not know what it should hold, and a dead one does nothing |
| Drop unrecorded copies after a long time | No time is long enough for a paused process |
| **Audit one scan at a time: read its records, list the stores, act on the difference** | Chosen. Memory is that of one scan, and repair, moving and tidying are one pure function |

These were weighed on paper; only the last was built.

## Why a drop is safe

- A copy is dropped only if its slot has a record and two other sound copies, or the scan has ended without a record for it.
- A listing gives a ticket, and the next listing of that scan voids it. A drop needs the current ticket.
- The leader proves its lead after all its listings and before any drop.

We first thought that tickets were enough. They are not: two leaders can list two stores in opposite orders, each hold one
valid ticket, and each drop a different one of three copies. The proof in between puts all of the newer leader's listings
after all of the older one's.

A damaged file is not deleted when it is found. It is left out of listings and keeps serving its sound blocks, because
the other copy may be damaged elsewhere.

## What failed

The first auditor took one scan at a time and put new requests at the front. Live scans asked for audits all the time, so
an old scan with one copy waited for 60 s in the checker's seeds 4, 5, 8 and 31. Scans now take turns, four at a time, and
those that may have lost a copy go first. Live scans are tidied only when they end or stall.
