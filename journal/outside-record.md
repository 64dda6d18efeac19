# The outside record of 0.9.0

This release changed how frames, slices and records are stored. The [checker](checker.md) grew with that code, so it may share its blind spots.
So a second client and judge were written from the manual, by a tester (a model) that wrote none of the product. It also read the code behind the promises, and tried what looked weak.

That found four faults, and all are fixed. One could lose data. None gave a wrong byte.

## What is promised

[The promises](../docs/promises.md) are the list. Compared with that page in 0.8.0:

| Promise | In 0.9.0 |
|---|---|
| The five main ones, and every named rule | The same words |
| Known misses | The slow archive is gone. That on slow disks is reworded |
| Racks, third copies, series, views, events, joining, upgrades | New |
| Rounding | Eased for [slices in sectors](../docs/engine.md#get-a-short-tail): one pixel may move further, the tolerance may be taken of the coded energy, and late corrections may differ by a 30th of the noise. That last bound is estimated, not proven. `tolerance` 0 stays exact |

## Method

**The cluster** has three ledger members, two coordinators, six stores and three workers in three racks, with TLS and an archive. Each node is the product's own command in a network namespace, and each disk is an ext4 image.
The workers' link is capped at 12 MB/s, so that scans of 512 columns go in parts. It all shared four cores of a busy virtual machine with the client.

**The load** is plain HTTPS from four senders and three readers. Every request is recorded with its times, its status and a digest of the answer.

- Scans are small, plain, ordinary, with phase retrieval, with measured angles, or with frames large enough for direct writes. Series are long (8,700 frames, in two segments), overlapping or wide.
- Some get contested or late frames, stall, or are cancelled, re-run, archived or deleted.
- Readers ask for frames, slices, previews, publications, regions, Zarr chunks through links, lists and events. Tokens are issued, misused and revoked.

**The faults** come in this order. After each, `slicefarm ready` must pass. If that takes over 10 s, no new scan begins until it does.

1. Nine single faults: kills, pauses, and whole or one-way cuts.
2. Three power cuts, each just after an acknowledgement: everything, everything with one disk lost as well, and four stores.
3. The leader's rack is lost with its disks. A new scan must complete meanwhile.
4. Once all scans have ended and have their third copies, the two stores that share the most lose their disks.
5. A store joins while the leader is killed. Another leaves, and loses its disk at once.
6. An upgrade rack by rack, with a power cut and one rack going back, and then finalised. The next release is the checker's stand-in.

A power cut stops the processes, and shuts their file systems down without a flush. An unsynced file on each disk shows that this really drops writes.
Before anything restarts, the packs are read: every acknowledged frame must be there with equal bytes in two racks, and every slice that a reader has seen must be there twice.

**The rush** has its own cluster, with three stores and a link of 3 MB/s. One scan runs alone, and then again with 30 more declared behind it.

**The judge** reads the record afterwards, and takes the right bytes from `slicefarm reconstruct`. It objected to all of 18 doctored records.

## Counts

These are of the one whole run, on commit 109b5684: 18,875 requests, 190 scans and 23 faults in 746 s.

| Promise | Cases | Against |
|---|---|---|
| On two synced disks, straight after a power cut | 109,215 | 0 |
| `frames_kept`; `frames_read_back`; `one_winner` | 1,428; 587; 119,971 | 0 |
| `right_bytes`; `published_once`; `lasting_order` | 2,962; 8,688; 972 | 0 |
| `final_only_when_whole`; `seen_stays`; Zarr chunks and regions | 4,830; 4,222; 448 | 0 |
| `never_backwards`; `everything_finishes`; `stalls_reported`; `cancel_stops_work` | 13,246; 2,981; 5; 5 | 0 |
| `deleted_for_ever`; `explicit_refusal`; `documented_answers` | 444; 22; 15,037 | 0 |
| `one_center`; `reruns_marked`; `reruns_admitted` | 179; 26; 26 | 0 |
| `groups_private`; `tokens_work`; `revocation_lasts`; `true_lists`; events | 593; 198; 230; 13,908; 289 | 0 |
| `two_copies`; two racks; three copies | 91,802; 201,013; 91,162 | 0 |
| `no_orphans`; `archiving_lasts`; `archive_matches`; `no_false_alarm` | 228; 11; 11; 967 | 0 |
| Served with a rack lost; with two disks lost; joining; `drained_store_can_go`; finalising | 2; 47; 2; 1; 3 | 0 |
| `nodes_stay_up`; `rolling_restart` | 23; 15 | 0 |
| `quick_takeover`; `readable_with_one_down`; `outages_show`, at worst 1.8, 1.8 and 2.3 s | 2; 7; 7 | 0 |
| `quick_refusal`; `deadline_met`; `admission_recovers` | 11; 22; 1 | 0 |
| `earlier_scans_undelayed` | 1 | **1** |

46 of the scans had early parts. After the fixes, the rush, the power cuts and the join ran again on 0e3f779f, with 5,774 requests and nothing against any promise.

## Finds

| Fault | How it showed | Cause |
|---|---|---|
| **`ready` passed with copies missing, and the next lost disk then lost 1,224 frames** | Twelve disks were lost in turn under a running series, each once `ready` had passed. To see it at once: kill a store, pause a coordinator, and ask | It returned 1.5 s after its last bad answer, and a further request to a slow leader could fill that time |
| Later scans delayed an earlier one | With five behind it, a scan's tail went from 1.1 to 5.2 s | All scans in sectors shared the link for early parts evenly. The first fix left 2.2 s in the rush, as above, since each later scan was given the whole spare window. After the second it was 0.6 s |
| One slow series kept every other scan out | A tiny scan was refused for memory, with 26% of it in use | The forecast held two volumes' memory until the series' end, and lent none |
| Small scans could pass one that was still sending | By reading a change against the promises | It was meant as a gain for small scans, and was taken back |

The first looked like a gap in the repair of segments, and a trace of the audits was the wrong place to look. It showed only because the cores were crowded, and because the script counted the copies on the disks instead of believing `ready`.

## Attacks that found nothing

| On | What was tried |
|---|---|
| Sums in files | Seven scans that spilled, in memory control groups of 0.7 and 2.3 GB, with and without forks. Workers and the leader were killed, and the scratch disk was filled. No worker ran out of memory |
| Repair of a running series | The twelve disks again, after the fix: 34,000 frames with gaps, a stall and a following re-run. With a store stopped, older segments had second copies in 6 s |
| Admission of series | 720 odd declarations. All ten suggested strides fitted. A wide series that nearly filled the room that admission allows completed |
| A bridge's reused drafts | 15 kills in 900 Dectris frames of uneven size. Seven were lost, each sent 2 ms or less before a kill, as the manual allows. None was wrong |
| Trial deletions | A trial deleted three series and a scan. Its ledger, its coordinator and two of four stores stayed in, and every mark was deleted. All came back with the right disks, and again after a rebuild |
| Frames of 16,384 x 16,384 | Two, over TLS, with a store killed during one and a disk lost afterwards |
| Convoys | 5,200 single frames with angles, among them packed, cut short and contested ones |
| Views | Coarse regions and binned exports of sectors at three odd widths. 1,514 Zarr chunks, while other readers hung up and viewing processes were killed |
| A folder archive | Three power cuts during or just after archiving |

## Where the test itself was wrong

- The first rush ran four times as fast on the large cluster. Refusals took up to 2 s, with 14 nodes on four cores, which is among the known misses. Slowed down, with the same limits of 1 and 2 s, refusals were in time. The earlier scan's delay stayed, which showed that it was real.
- The first run gave up when `ready` waited over two minutes for a lost rack's repair on full cores. Hence the pause in new scans, and short rests between them.
- The judge called a refused frame an orphan after 5 s, where 60 s are allowed. It also asked three copies of a cluster of three stores, and at most three of a frame that was being resent.

## Not checked

- A ledger that goes backwards, beyond the trial above. Damaged bytes, full stores, clocks and S3.
- `source_in_use`, `draining_lasts`, the promises on shares, and those over a day.
- Slices in layers: the scans that were meant to have them had no early parts. Slices 16,384 pixels wide.
- The bounds on rounding, and whether a found centre is right. The reference is the product's own `reconstruct`.
- With three clusters on the same four cores, later scans still delayed an earlier one by 4 to 7 s. Alone, and one fix later, it was under 1 s. Which of the two made the difference is not known.

## After the last fixes

The whole record ran again on ddb0d21f, on six cores, with 23 faults of all its kinds. It kept all 48 promises. The slowest takeover took 1.6 s, and the rush added 0.13 s to the earlier scan's tail.
One change to the package followed, which has `rebuild` archive a scan again.
