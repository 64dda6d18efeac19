# Proving that a key is absent

## The problem

Every value has a checksum, but a search that meets a damaged key ends in the wrong place and reads no value. So a SQLite
ledger could say that a frame had no record until its next start. Callers' stamps had no checksum at all.

## Options

| Option | CPU for a frame's record, in transactions of 64 | Verdict |
|---|---|---|
| As it was | 13 µs | |
| Check the whole file every few seconds, as etcd's members do | Not built | Answers are wrong until it gets there |
| After each miss, and before each write, check the records on both sides | 34 to 38 µs | Right, and too dear |
| **The same in one pass over the sorted keys, where one gap vouches for all keys in it** | 7 µs, or 14 if three stores' frames interleave | Chosen |

A search ends between two neighbours that it has compared with the key. If both are sound, nothing belongs between them. Stamps became
ordinary records. But a page that lost whole records still passed, until `quick_check` at the next start.

So 0.7.0 replaced this with a simpler rule. The start reads and checks the whole file anyway, and SQLite's cache is now large enough to keep
it. No answer then rests on a later read of the disk, and the check of neighbours is gone. The price is memory, about 1 kB a scan.
A rollback drops pages from the cache, so the check is repeated after a failed write.

## etcd's files are still parsed

Three simpler rules were weighed against the 275 lines that read etcd's database and log. Each weakens a promise.

| Rule | What breaks it |
|---|---|
| Rebuild from the log alone, which has CRCs | It would have to reach back to the founding, and so grow without end |
| Trust a stopped copy only if another agrees | Copies stop at different revisions, and only their logs could tell a lag from damage |
| Write a digest of all records from time to time, and check that | The writes after the last digest are those that a salvage is for |

Two holes were left beside the parsers: a damaged deletion that names another live key, and hidden damage in a copy that is sent to a joiner.

| Option | Verdict |
|---|---|
| Compare all keys with another member's, page by page | It would double a rejoin, which takes 30 s with ten years of scans. Built later |
| Pause the joiner's etcd, and parse its file | It refuses harmless damage that the sender never notices, so the joiner could be kept out for good. Not built |
| A checksum in each key | It changes every stored key, and their order. Not built |
| **Compare the number of keys at one revision** | Chosen. It finds a hidden or revived key, but not one of each |
| **Record each deletion's prefixes, and see that they were empty at that revision** | Chosen. It finds one of each, through etcd's own interface |

In a joiner, a deletion that etcd is just compacting away was covered only by the count, so [all keys are now compared](bugs/ledger/flipped-bits-pass-in-etcd.md).

## What is checked

| Copy | What is checked |
|---|---|
| SQLite | Every page and record, and a total of all checksums that shows pages from different times, at the start and after a failed write. The node then answers from memory, so it needs as much as the file's size. A damaged `ledger.sqlite-wal` after a crash counts as [going backwards](../docs/backup.md#a-ledger-that-has-gone-backwards) |
| A running etcd member | Each record that it reads. Every 5 s, or less often in a large ledger, it reads all of them and compares their keys with another member's. If it has fallen so far behind that it is sent a database file, it answers no caller until that has passed |
| A member that joins, before it votes | Every record, and that another member has the same keys. If it was sent a database file, also that each recent deletion has left none of its keys |
| A stopped member, before it may start a new cluster | Every entry of its database file, the file's structure, its deletions, its place in etcd's log, and that its last confirmed writes have their revisions |

Damage can make a stopped copy merely old, which counts as one bad disk. If that member had just been sent a whole copy, its log is too short
to show whether the file lacks its last changes, until a later write is confirmed. The unconfirmed ones are then left out.
