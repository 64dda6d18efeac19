# The faults that 0.7.0 admitted

A model that read the journal, the manual and the history of 0.7.0 listed what they admit, under the ids below. So each was found by that release's authors.
Another model, which wrote none of the fixes, gave these verdicts. The linked entries have the cause, the fix and the tests.
*Open* means that the README lists it, and that a test of it is expected to fail. [A limit](#the-limits) breaks no promise, or has no fix within the promise's conditions.

## Lost data

| | What happened | Verdict |
|---|---|---|
| L1, L2 | A flipped bit in etcd's files hid a write, or revived a key | [Fixed](bugs/ledger/flipped-bits-pass-in-etcd.md) |
| L3, L4 | `up` keeps both copies on one disk, and the archive both on one file system | A limit |
| L5 | A bare mount point became the archive | [Fixed in part](bugs/upkeep/archive-claimed-on-trust.md). One that looks like a plain folder is open, and can have no fix |
| L6 | A copy that was upgraded first owned the archive | [Fixed](bugs/upkeep/archive-claimed-on-trust.md) |
| L7 | An archive that loses synced files | A limit |
| L8 | Both copies of a manifest are lost | A limit |
| L9 | Each takeover restarted the wait for a silent store. A slice with no copy may stay lost | The wait is [fixed](bugs/upkeep/repair-waits-and-misjudges.md). The rest is a limit |
| L10 | Two bad etcd disks, or one of SQLite, lose records | A limit. [A backup under a later log](bugs/recovery/backup-over-stale-wal.md) raised no alarm, which is fixed. For the other silent case, see W1 |
| L11 | An export missed a write-back error | [Fixed](bugs/clients/export-vouches-for-unread-pixels.md) |
| L12 | Copies from 0.5.0 are lost with their index | A limit, since repair replaces them |
| L13 | A bridge that is killed loses the frames in its memory | Unlisted frames, and large ones with memory full, are [fixed](bugs/bridges/spool-loses-frames-to-its-disk.md). The rest is a limit |

## Wrong answers

| | What happened | Verdict |
|---|---|---|
| W1 | A ledger that had gone back was served | [Fixed in part](bugs/ledger/older-ledger-served-first.md). A snapshot, with its only witness down, is open, and can have no fix |
| W2 | A link outlived its scan | [Fixed](bugs/upkeep/link-outlives-deletion.md) |
| W3 | A wrong centre behind stripes had no doubt | [Fixed](bugs/engine/centre-behind-stripes.md) |
| W4, W5 | A featureless half acquisition is not solved, and some wrong angles have no finding | A limit. [Starved samples](bugs/engine/shuffled-angles-behind-a-starved-sample.md) are open in part |
| W6 | Tables of angles and radians were misread | [Fixed](bugs/files/angles-with-two-readings.md) |
| W7, W8 | Live view completes or stays in a scan | [Fixed in part](bugs/bridges/pva-frames-dropped-as-live-view.md). The rest is open, and [can have no fix](bugs/bridges/pva-streams-with-two-readings.md) |
| W9 | Detectors' streams have no checksum | A limit |
| W10 | Two senders completed a scan as a mixture | [Fixed](bugs/files/two-seeds-mix.md) for `simulate` and `submit`. Plain HTTP is a limit |
| W11 | Flats that show a sample, or lie among the projections, were used | [Both](bugs/engine/flats-show-a-faint-sample.md) [are named](bugs/engine/many-flats-among-projections.md) now. That they are used is open, after attempts that failed |
| W12 | The report gave wrong tilts, and false alarms | [Fixed in part](bugs/files/good-scans-blamed-for-their-angles.md). [Wide samples](bugs/engine/wide-porous-samples-tilt.md) with faint details are open |
| W13 | A partial off-centre turn is off by 8%, and ring removal moves values by 5% | A limit |
| W14 | Health was `ok` with a disk that refused writes, and a loss was reported wrongly | [Both](bugs/upkeep/hung-store-disk-passes-as-well.md) are [fixed](bugs/upkeep/repair-waits-and-misjudges.md) |

## Crashes and hangs

| | What happened | Verdict |
|---|---|---|
| C1 | A scan killed each next worker | [Fixed](bugs/admission/rows-that-kill-workers.md), also for [containers](bugs/admission/scan-kills-whole-containers.md) |
| C2, C3 | Stores that were short of CPU collapsed | [Fixed](bugs/upkeep/starved-stores-collapse.md). Late scans there are T1 |
| C4, C5 | A second ledger fault stops the cluster | A limit |
| C6, C7 | Many long scans slowed a takeover, or caused one | [Fixed](bugs/ledger/slow-takeover-with-long-scans.md) for a standby that counted too soon. Without processors to spare it is a limit |
| C8 | Ten years of scans make a restart slow | A matter of speed. Not worked on |
| C9 | A re-run, a drain and a half published scan never ended | [All](bugs/upkeep/admission-ignores-the-archive.md) [three](bugs/upkeep/drains-wait-for-damage.md) are [fixed](bugs/engine/half-published-scan-never-ends-after-an-upgrade.md) |
| C10 | Three runs stalled with no cause found | [No open bug](bugs/upkeep/failures-with-no-cause.md#three-slow-runs) |
| C11 | etcd 3.6 was never run | Not reached. Neither Debian 12 nor conda-forge had it |

## Security

| | What happened | Verdict |
|---|---|---|
| S1 | A worker can publish a wrong slice | [Fixed in part](bugs/admission/faulty-workers-slice.md). The rest is open, and has no fix short of computing everything twice |
| S2, S3, S4 | Nodes are trusted with data and tokens, and tokens are coarse | A limit |
| S5 | A worker beside a coordinator could read the secret | [Fixed](bugs/clients/secrets-within-reach.md) |
| S6 | False tokens cost ledger reads, and five groups used up a store | [Both](bugs/clients/secrets-within-reach.md) are [fixed](bugs/clients/one-group-uses-up-a-node.md) |
| S7 | A revoked token came back with its id | [Fixed](bugs/clients/token-returns-with-its-id.md). A download that has begun is a limit |

## Time, overload and clean-up

| | What happened | Verdict |
|---|---|---|
| T1, T5, T6 | Starved stores made scans late, also through their readers | [Fixed](bugs/admission/admission-misjudges-starved-stores.md) [in part](bugs/upkeep/starved-stores-collapse.md), and open |
| T2 | A rush behind a full link | [Fixed](bugs/admission/rush-behind-full-link.md) |
| T3 | A worker that was lost late | [Fixed](bugs/admission/bad-luck-at-a-scans-end.md) |
| T4 | A rush on slow disks | Open. [A fix was undone](bugs/admission/rush-on-slow-disks.md) |
| T7, T8 | Seeds 78 and 89 | [Fixed](bugs/upkeep/failures-with-no-cause.md), by their likely causes |
| T9, T10 | The day failed on four cores, and a long one grew | Open. [Three causes are mended](bugs/files/long-day-grows.md), but no long day has passed |
| T11 | A re-run from a slow archive was late | [Fixed in part](bugs/upkeep/admission-ignores-the-archive.md). The first such re-run is open |
| T12 | Scans lost their deadline by rule | Fixed for one that [stalls](bugs/admission/detector-breaks-its-forecast.md), [waits](bugs/admission/waiting-scan-called-blocked.md), has [no forecast](bugs/admission/accepted-without-a-forecast.md) or is [declared early](bugs/admission/scan-declared-early-is-late.md) |
| T13 | The forecast is no bound | [No bug](forecasts-and-short-scans.md) |
| T14 | Eight scans each got an eighth of a store | Open. [Two fixes failed](bugs/upkeep/starved-stores-collapse.md#eight-scans-that-each-get-an-eighth) |
| T15 | Takeovers took over 3 s on overloaded machines | A limit. See C7, and [seed 171](fault-runs.md#seeds-28-62-and-171) |
| T16 | Stragglers were not backed up | [Fixed](bugs/admission/stragglers-never-backed-up.md), also for [uplinks that all but stop](bugs/admission/slow-uplinks-have-no-pace.md) |
| T17, T21 | Idle cores with four beamlines, and a slow overview | Matters of speed. Not worked on |
| T18 | Scans that would fit are refused | [Open](bugs/admission/fitting-scans-refused.md), and not tried |
| T19 | Some space is freed only with its scan | A limit |
| T20 | Audits fell behind | [Fixed](bugs/upkeep/audits-fall-behind-tiny-scans.md), also [after a takeover](bugs/ledger/repairs-wait-for-each-ledger-call.md) |
| T22 | A scan can end `failed` | A limit |

## The limits

These are arguments. Only those that name a test or a run were tried. The [README](../README.md#limits) or the manual states each limit.

| | Why it stays |
|---|---|
| L3 | One disk cannot hold two copies that fail apart. The promise needs two machines, which [a deployment](../docs/deployment.md) has |
| L4 | The cluster is given one folder, and cannot see how many disks are behind it. `second-copies/` can be a mount of its own |
| L7 | A store reads the archive back before it frees anything. A file system that confirms a sync, serves the file and loses it later cannot be told from a sound one in time |
| L8, L9 | Losing both copies before repair is beyond the one condition of the promises. Reads get 503 and the loss is reported, as `tests/system/test_loss.py` shows |
| L10 | A write is on two voters' disks, or on SQLite's one. Once those are gone, refusing to serve is all that is left |
| L12 | Such a pack has nothing to rebuild an index from, but only one copy is lost. `test_copies_of_0_5_0_whose_index_is_lost_are_made_again_from_the_other_store` shows the repair |
| L13 | The cluster had not confirmed those frames, and neither protocol lets a bridge confirm or ask again. Syncing each frame first would only shorten the time in memory |
| W4 | With no feature in the overlap, the frames fit many centres. The search says so |
| W5 | Reversed angles give the frames of the mirrored sample, and a round sample has the same frames at any scale |
| W9 | Damage that unpacks to the right size is a valid frame. Only the sender could add a checksum |
| W10 | Each slot keeps its first content. Two senders that never meet in a slot look like one detector with two connections, which the interface allows |
| W13 | Rays that were never measured cannot be restored, and a cylinder about the axis has a ring's sinogram. The first gets a warning, and the second needs `remove_rings` |
| C4, C5 | A restarted member may be on an old disk, so it cannot vote before it has copied the ledger. With another down, no majority vouches for the copy. The cluster waits, and loses nothing |
| C6, C7, T15 | A leader that cannot write for 1.2 s looks dead. The promise needs processors to spare |
| S2, S3 | A worker must read the frames that it sums, and a store those that it keeps. The promises cover nodes that crash, pause or are cut off, and not ones that lie |
| S4 | Expiry, read-only tokens and revoking the operator's would be new features. No promise has them |
| S7 | Bytes that are on their way cannot be called back, and the promise says that such a transfer may finish |
| T19 | Undescribed bytes may be the only copy of a frame, and a frame in `aside/` is. Erasing either on a guess could lose data |
| T22 | Some scans have no right slices, as when their halves do not overlap. Such a scan says why, and keeps its frames |
