# What is proved before a copy goes

## The problem

Release 0.5.0 lost data in two ways that its checker never drew. A scan that was archived while the archive was unmounted was erased from the
stores: all 75 of its frames and slices. A restored backup counted as wholly lost if the scan had been re-run since. Listing every place that
erases anything, with its proof, then showed two more that nobody had run into. The list is in `docs/retention.md`.

The options below were weighed on paper. Each fault was reproduced first, and has a test.

## Knowing the archive

The earlier proof was that a store on another machine could read what one had written. That fails when all stores are on one host, as with `up`.

| Option | Verdict |
|---|---|
| Require a mount point | An archive is often a folder inside a mount |
| Refuse an empty folder once something is archived | The first scan is still lost |
| A token that changes at each start | It would also tell copies of a cluster apart, but no backup of the ledger or the archive would match again |
| **A file whose name the ledger keeps** | Chosen. It has no content to damage, and `touch` adopts a new folder, so no command is needed |

A store opens the folder, looks for the file, and works through that descriptor. Looking before and after would still let an unmount in
between put files on the mount point. The first claim cannot be proved, since nothing tells a new archive from a mount point. So it is made at the
first start, and not at the first scan. An archive of an earlier release is claimed only where most of 21 archived scans are found.

`up` writes its folder's inode into that file, with the file's own. A move keeps an inode and a copy does not, so a copied folder beside an
uncopied archive is known wherever either has gone. A move across file systems looks like a copy, and is refused with the remedy.

## A manifest that is gone

Each manifest has a random name, and every re-run or repair writes a new one. A stable name would have cured the re-run only, since repairs change the
holders in it. But holders are hints, and an ended scan's digests never change, so **any** manifest of the scan will do.

A backup from before 0.5.0 has no manifest at all. A copy on every store would not help there either. So frames and slices are then found by their
blobs' names. My first rule served a slot that only one digest claimed. A review showed that it could give wrong pixels in silence: a frame that lost its
slot to another may survive in a backup when the winner does not. Counting the blobs would not catch that. So the header now has a digest of the names of each
kind, 90 bytes in all, and a kind is served only if it matches. The price is that one missing projection hides the others. A checksum for each slot would not,
but that is the bulk which manifests were moved out of the ledger to avoid. The recipe and the order of publications are not guessed.

## Two proofs that were too weak

A listing calls a copy sound until something has read it. So a third copy was dropped in favour of two that might have rotted, and a store's copies of an
archived scan were erased on the ledger's word, however old. Both matter more now that a resent frame is saved again: it would have been acknowledged, and
then dropped. The copies that stay are now read first. That costs two reads for each copy that is dropped, and nothing for a scan that has just been archived.

The checker's `last_copy` attacks both. Its first form restarted every store, and 0.5.0 passed: a store scrubs as it starts, so the rot was found in time.
With only the spare store restarted, 0.5.0 lost a frame in three seeds of three. In one of them `unmount` also cost it a whole scan.

## A description that is still JSON

A checksum in `scan.json` would not cover the files of earlier releases, nor help when both copies are damaged. The file follows from the manifest, so each
check sends what it should be. That also corrects the recipes that 0.5.0 wrote wrongly.

## Upgrades

Both faults of the second start were rules that ran at every load and did not give the same result twice. One undid its own result once that had been stored.
The other asked whether the scan had ended, where it meant which engine had made it. One restart, which is all that the tests made, shows neither. They now
make three starts, on fixtures from 0.4.0, from 0.5.0, and from 0.4.0 as damaged by 0.5.0.

## Whose archive it is

Only `up` knew a copied folder from its original, so nodes started by hand on a copy erased the original's archived scans.

| Option | Verdict |
|---|---|
| Each leader changes a secret in the archive | Whichever starts first wins, and that may be the copy |
| Each store notes the inode of its own folder | A copy of the ledger alone, with empty stores, passes. A store restored from a backup does not |
| **The identity file notes the places of the ledger's members** | Chosen. A copy that runs must be somewhere else. Stores check it on each request, and `up` calls the same function |

## A false copy with sound checksums

Checksums have no key, so a worker could put other bytes under a published slice's name, and repair counted that as a copy.
Checking each slice's digest as it arrives would unpack every slice twice within the tail. It is checked off that path instead: before a
copy is sent on, archived, named as a holder or preferred to another, and in the first pass of scrubbing after a write. That pass counts a
slice at four times its size, to keep its share of a core small.

## What is erased, and on what proof

Nothing goes because of its age, or because it cannot be parsed. The last column names the [faults](../checker/README.md#faults) with which
the checker attacks the proof, or else the tests that do.

| What | The proof that is awaited | Attacked by |
|---|---|---|
| A surplus or damaged copy, or one that moves off a store | Two other machines have just read their copies and found them sound. The ledger names them, by a write that shows that this leader still leads. Nobody has listed the scan on that store since | `last_copy`, `flip`, `pause`, `partition`, and the drain after each run |
| A blob that no record names | The scan has ended, and its records were read after that. The same write and listing as above | `rollback`, `old`, and contested frames |
| All of a deleted scan, on the stores | The deletion is in the ledger, and [not in doubt](../docs/retention.md#deletions-in-doubt) | `rollback`, `kill`, `power` |
| All of a deleted scan, in the archive | The same, the folder has the identity file, and [this cluster is its only owner](../docs/archive.md#an-archive-belongs-to-one-cluster) | `unmount`, `rollback` |
| The stores' copies of a scan that was just archived | The [checks](../docs/archive.md#archiving), each in a folder with the identity file | `unmount`, `power` |
| Copies of an archived scan that turn up later, on a store that returns, from a backup or by a resend | The archive has just been read, mended from these copies if need be, and has two sound ones of each | `last_copy`, `old` |
| An ended scan's records in the ledger | Its manifest is synced on two machines, or read back twice from the archive. The same transaction names it | `power`, `empty` |
| An earlier manifest | The header names a newer one. Or the records are back in the ledger, and another manifest stays | `kill`, `power` |
| A file in the archive, by being replaced | It was read and is damaged, and the new one is checked and synced first | `last_copy`, `tests/system/test_loss.py` |
| Space in a pack, and an empty pack | The blob was dropped on one of these proofs, and that is synced. A pack goes only if every byte of it is accounted for | `power`, `tests/store` |
| A ledger member's own copy | [Its contents are saved beside it, or the ledger is proven to contain it](../docs/backup.md#a-ledger-that-has-gone-backwards) | `old`, `empty`, `flip`, `second_restart` |
| A frame in a bridge's spool | The cluster has acknowledged it, or it is saved in `aside/` | `tests/bridges` |
| A draft of a frame in a spool | The same, or it was cut short and fails its checksum | `tests/bridges` |
| Drafts of the archive or an export | They never had their final name, so nothing counts on them | `power`, `tests/export` |

So some space is freed only when its scan is deleted, and a bridge's `aside/` only by you.
