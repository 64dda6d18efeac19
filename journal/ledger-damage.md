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
ordinary records. A page that loses whole records still passes, until `quick_check` at the next start.

## etcd's files are still parsed

Three simpler rules were weighed against the 275 lines that read etcd's database and log. Each weakens a promise.

| Rule | What breaks it |
|---|---|
| Rebuild from the log alone, which has CRCs | It would have to reach back to the founding, and so grow without end |
| Trust a stopped copy only if another agrees | Copies stop at different revisions, and only their logs could tell a lag from damage |
| Write a digest of all records from time to time, and check that | The writes after the last digest are those that a salvage is for |

So a damaged deletion that names another live key, and hidden damage in a copy sent to a joiner, still go unnoticed. Comparing all keys with another
member's at one revision would find both, but a large ledger takes longer to read than etcd keeps a revision.
