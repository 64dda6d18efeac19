# The release of 0.11.0

These checks shared four cores of a crowded machine, mostly with each other. Each ran once, unless its row says otherwise.

## Which commit is 0.10.0

Users have 00e9ef5e, which calls itself 0.9.0. The changelog's entry for 0.10.0 had been written one commit later, so it listed fixes that they do not have.
Those steps and wrong results now stand under 0.11.0. That commit's exports also lack `exported_by`, so its stacks and its series' frames count as outdated.

## Clients of 0.10.0 could not read some slices

The manual lets a client be one release behind. But that client ignores [the streaks that a reader must draw](drawn-streaks.md), which `fourier-10` has for few angles and full turns.
On a cluster with a slow link, its `slice` raised 502 `wrong_slice` for two recipes of three, and said that something on the way alters data. It returned no wrong pixels, since it checks the digest.

| Option | Verdict |
|---|---|
| Tell users to upgrade their clients first | It was the plan. It breaks the manual's promise, with a message that points at the network |
| Refuse such a reader by name | Not built. It needs the same detection as the cure |
| **Readers that draw streaks say so, and a store packs the slice anew for any other** | Chosen. An old client costs the store what a reader of `.npy` does, and a quick packing. That was not timed |

With that, the old client's `slice`, `volume`, `preview`, `array` and `export` gave the published bytes for all three recipes, also while it followed the scan's early parts.
A second reader then saw that a plain slice could still bring a streaked neighbour, which cost a false warning and a retry. Such neighbours are now left out. Only `tests/store/test_readers.py` has tried that.

## The checks

| Check | Commit | Result |
|---|---|---|
| A cluster of 00e9ef5e, with etcd, rolls forward, back and forward, and is finalised | bdcef296 | 216 scans and volumes of series had the bytes of their engines: 198 of `fourier-9`, and 18 of `fourier-10` |
| That commit's Python client, all the while | bdcef296 | 15 wide scans and their re-runs, with few angles, a full turn and phase retrieval. None failed or was refused. None of these slices was stored with streaks |
| Its bridges, all the while and after `finalize` | bdcef296 | All 84 Dectris scans and 45 pvAccess scans completed, with each frame in its place |
| Its spool | bdcef296 | A bridge that was killed while the coordinators were paused delivered its 67 frames after `finalize`. Delivery by the new bridge was left to `tests/bridges/test_delivery.py` |
| The stored data of 0.4.0 to 0.10.0, from the fixtures in `tests/upgrade` | bdcef296 | All 251 scans kept their slices, and 2,280 frames were compared. All 82 re-runs of complete and archived scans and series ended. The 78 of scans had the bytes of `reconstruct` |
| `make demo`, a wheel and a git URL, on a fresh clone | e00977d9 | Each ran the demo, with the right bytes |
| The tests of the earlier engines' bytes, of 0.10.0's data, and of the roll from it | ee39a7b4 | All 19 passed |
| `bugs/run known` | ee39a7b4 | 17 of 18 passed, three at a time. The other is the first below. The nodes under conda's Python were of 68b236d1 |
| `bugs/run fixed` | 68b236d1 | Of its 367 scripts, 283 ran here, among them all 188 of 0.10.0. Of those, 273 passed at once, and the other ten are below |
| The other 84 | 773a6ff6 | 82 passed at once, on 18 cores. The other two are the last below |

`finalize` took 29 s there, with two retries, while other checks filled the cores. It computes the engines' fingerprints anew for each request, which takes 0.4 s of CPU, as in 0.10.0. Whether that was the cause is not known.

Re-runs of 0.4.0's full turns are wider, and those of its scans with frames of zeros differ, as the changelog of 0.5.0 says.

## Scripts that failed

None was shown to be a regression. "Busy cores" means that the script passed with fewer others beside it. That is evidence, and no proof.

| Script | First result | Cause | Again |
|---|---|---|---|
| `killed_pva_bridge_loses_frames` | 209 of 300 frames lost, and 46 at ee39a7b4 | Busy cores. **A bridge that is killed while it lags does lose frames** | Passes alone, at ee39a7b4 |
| `lost_ledger_drops_unfinished_scans`, `rebuild_gives_up_on_a_slow_scan` | 409 `conflict` | They open a scan again, and name no `acquisition` | A copy that names one passes |
| `queued_reruns_keep_cluster_leaderless`, `reruns_of_two_groups_depose_leader` | The same | The same. Beside four other scripts and a compiler, the copies then lost their leader, and reads waited 14 and 31 s | The copies pass on quieter cores, with reads of 3.5 and 5.1 s |
| `versioned_bucket_stops_archiving` | 80 scans were not archived in 240 s, twice | Busy cores. Side by side, this release archived 53 in 67 s, and 00e9ef5e 54 in 69 s. Each scan takes some 280 requests | Passes |
| `series_rerun_ignores_slow_archive` | Its series was not archived in time | Busy cores | Passes |
| `second_pass_misses_the_deadline` | 52 s, for a deadline of 45 | Busy cores. It has no slack: 00e9ef5e took 44.04 s | Passes, **with 44.97 s** |
| `restored_frame_stays_lost` | A scan of 3,000 frames a second was not accepted | Probably busy cores. The script does not print the refusal | Passes, at ee39a7b4 |
| `waiting_scan_called_blocked` | The script raised an error | By [the queue's rule](one-queue.md), the short scan now ends while the first is still sending, and the script prints that one's tail | A copy that waits for the sender passes, at ee39a7b4. The short scan no longer waits in it |
| `slow_worker_never_backed_up` | Its scan is refused, as it has been since 0.8.0 | A deadline must allow for all computing, which is [a known issue](../docs/known-issues.md) | Not run again. **It fails** |
| `deadline_reported_kept` | The status gave a tail of 0.26 s, and the script 15.8 | It pauses the ledger 0.7 s after the last frame, when the scan had ended. Its list says that it can be too late | Not run again. **It fails** |

The other second runs were at bdcef296.

## The code

`model/` has no circle of imports now, and a contract in `pyproject.toml` keeps it so. The nodes' classes moved to `nodes.py`. What checks a series and makes its volumes moved into `scan.py`, which at 612 lines is now the longest module.
A protocol in its place would have repeated some twenty fields.

A search for repeated runs of six lines found 68 pairs. Five are alike to the letter, and those are functions' signatures. Of the others, only the listing was read. A search for names that nothing uses found no dead code.

## Not verified

- 283 scripts of `fixed` ran before the release's last changes to the queue, the link and the engine.
- The fixtures were written earlier, by each release. No data was written afresh for this check, but by 00e9ef5e.
- The roll had no sweeps and no SQLite ledger, and its detectors were stand-ins.
