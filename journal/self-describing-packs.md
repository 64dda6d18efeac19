# Packs that describe themselves

## Problem

A store of 0.5.0 removed a pack whose index was missing or zeroed, on merely listing it. An index without lines looked
like a pack whose last blob had been dropped. Only the index knew the blobs' names, and their checksums are seeded with
those, so the pack alone was of no use either. The same split cost each append two syncs in a row.

[The first design](packs.md) had refused headers between the blobs, for two reasons that still hold. Listing a scan must
not read its data. And after a power loss a header may stand before bytes that never came, so an audit that believed it
could drop a good copy elsewhere.

## Options

Only the last was built. The others were ruled out by argument.

| Option | Verdict |
|---|---|
| Keep the format, and never remove a pack that has bytes | No loss, but no way back from a lost index, and still two syncs |
| Headers alone, with no index | A listing costs a seek for each append, and needs a mark of how far the pack is known to be synced |
| A trailer after each blob | The index keeps its old lines. But a killed writer leaves a start without an end, so the commonest torn blob would have no name, and nobody could ever say that it is not needed |
| **A line before each blob, and the index as an unsynced copy of the lines that were synced** | A listing reads only the index. A line there still proves its bytes. Whatever it does not cover is read and checked once |

## What follows from it

- **The index accounts for every byte.** A line covers its blob's header and padding too, or each append would leave a gap
  to be read at every start. A dropped blob's line is overwritten by one that says "free", in place, so a drop still needs no room.
  Blanking it would bring the blob back on a file system that cannot punch holes.
- **A torn blob is listed as damaged, and is not cut off.** The store cannot tell it from an acknowledged one whose line was lost and
  which then rotted. The ledger can. The verdict is in the line, because the marks in `damaged/` are not synced.
- **Bytes without a header are kept** until the scan is erased. They may be a pack of 0.5.0 whose index will be restored. Offering
  them to the ledger under a made-up name would not do, since it drops whatever has no record.
- **The pack is synced, and the gap is dropped from the cache, before it is examined.** Otherwise a blob that a killed writer left in
  the cache would be listed as safe.
- **Old folders need no migration.** Their lines are read as they are, and new blobs follow in the same file. Their blobs could be
  named again by unpacking each and trying every slot against its checksum. That was not built.
- **A slice can grow in place.** A draft reserves a hole, whose header says "free" until the commit overwrites it. A record that refers
  to an earlier blob's bytes was the other way. It would have needed counted references in every drop and rebuild.

## Gain by itself

Appends through `Disk.write` on ext4 on a virtual disk, still through the page cache, in two runs each on a busy machine:

| Append | CPU in 0.5.0, µs | Now | Median time in 0.5.0, ms | Now |
|---|---|---|---|---|
| One blob of 6 kB | 548, 656 | 334, 399 | 1.4, 1.6 | 0.6, 0.6 |
| 32 of 6 kB | 982, 1,004 | 574, 588 | 2.5, 2.6 | 1.0, 1.0 |
| 16 of 90 kB | 1,576, 2,765 | 1,016, 1,511 | 3.6, 3.7 | 2.1, 2.8 |

An append used to give up the interpreter's lock fourteen times, and now does so once. For that, free space is looked at only when
writes have taken a 256th of what the last look found, or four times a second. Near the reserve every write still looks before and after.

## How it is tested

The checker's blobs are too small for direct writes. So `tests/store/test_real_disks.py` cuts the power of an ext4 under writers of
all sizes, drafts and drops. In 150 cuts, 60 of them with drafts, no acknowledged blob was lost, no dropped one came back, and all that were listed as sound were.
That file system does not tear writes as a disk may, so `test_disk.py` also keeps random pages of an append.

## Wrong guesses

- The index's size would show every outside change. A line that is blanked in place changes only its time, and a scan with no copies
  left was then reported piece by piece. A listing now reads the index again whenever its time has changed.
- Holes are cheap to read. Each page of one is allocated and zeroed, so the examination skips them.
