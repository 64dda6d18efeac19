# A member that had learnt of its removal could not read its own disk

**Found by** seed 3 of `python -m checker campaign`.

**How it showed.** A paused member was voted out, woke, and applied its own removal. Another lost its disk before the roster had dropped the first. The ledger then waited for good,
after the loss of only one disk. It cleared no copy, and gave no wrong answer.

**Cause.** `--force-new-cluster` removes every other member, and panics with `removed all voters` if its own is removed too. [That was known](../../ledger-voters.md), but excused only once the roster
no longer named the member. Until then its disk counted as a second bad one.

**Fix.** Before a salvage, if the database or the log's unapplied end removes the log's own seat, each segment's header gets another seat. etcd then adds that seat before it removes the others.
No entry changes. The flipped bits are a multiple of the CRC's polynomial, so no checksum changes either, and a segment takes one write of five bytes. Other disks are not written to.

| Other option | Why not |
|---|---|
| Excuse a member whose removal is announced | With the lost disk, it may have committed writes that the survivor lacks |
| Cut the log before the removal | Later entries can be committed with its vote, and a snapshot may hold the removal |
| Write the log anew with new checksums | They chain across segments, so a crash halfway would ruin it |

**After a panic.** Files on which a salvage without this fix has panicked twice open as well, with every write. The test has that case too.

**Test.** `tests/ledger/test_removal.py` has the removal in the log, in the database and in a snapshot, with a write after it, and opens each twice. All three panicked before, with etcd 3.4.23.
They pass with 3.4.23, 3.5.16 and 3.5.30.
