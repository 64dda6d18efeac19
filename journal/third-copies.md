# Surviving two lost disks, and repairing quickly

## The problem

With two copies spread over all stores, any two lost disks damaged every scan. Repair was slow as well, at 13 MB/s with small frames in 0.8.0, so the time in which a second disk could fail was long.

## Options

| Option | Verdict |
|---|---|
| Three copies before a frame is acknowledged | No. It adds half to the writes of a running scan, and doubles the traffic between stores, when they are busiest |
| [Few pairs for each scan](homes.md), and nothing else | Not enough. On twelve stores, two disks hit 1 scan in 66 for each pair that it uses, but take all that the pair had |
| 4+2 erasure coding of ended scans | Built in `experiments/erasure.py`, and measured below |
| **A third copy once a scan has ended, on six machines or more** | Chosen. It is ordinary repair with a higher count |

## Erasure coding

`python -m experiments.erasure` uses ISA-L through PyECLib, with eight processes for stores, and noisy frames and slices of 2,048 x 2,048. Reads of slices follow Zipf's law.
These are the ranges of three runs in turn, on three cores of a busy machine. It is a model with no TLS and no syncs, and not the real stores.
One process does all the work, so every byte counts as it comes to that process and again as it leaves.

| For 1 GB | Three copies | 4+2 within each blob | 4+2 over four blobs |
|---|---|---|---|
| Disk, GB | 3 | 1.5 | 1.5 |
| Protecting it: core-s; GB moved | 2.7-3.5; 2 | 4.0-4.7; 2.5 | 3.5-3.9; 1.5 |
| Repairing it | 2.9-3.2; 2 | 6.3-8.0; 5 | 8.0-11.3; 5 |
| Re-running it, all stores up | 2.0-2.7; 1 | 2.5-3.2; 1 | 2.7-3.2; 1 |
| With one down | 2.5-2.8; 1 | 2.9-4.3; 1.37 | 2.8-3.6; 1.37 |
| With two down | 2.3-3.0; 1 | 3.8-5.4; 1.75 | 3.8-4.1; 1.75 |
| Reading a slice, p99 in ms, all up | 26-40 | 29-47 | 26-27 |
| With one down | 22-27 | 23-27 | 44-57 |

Coding within each blob did better than we had guessed. It halves the disk, and a reader does not notice a dead store. Coding over four blobs suffers when a popular slice is on that store.
The choice was close, and copies won for these reasons:

- **Racks.** Two copies in two racks outlast either rack. Six fragments in two racks do not, so coding would make an ended scan less safe than a running one. With three racks, one outage leaves nothing to spare.
- **The stores are short of CPU, and an archive relieves their disks.** Coding costs about 1.4 times the CPU for every scan, and 2.3 times for a lost disk. It adds load during a fault, which admission would have to count.
- **Six machines** leave coding no place to repair to, so copies would have to stay beside it for small clusters.
- Every proof for dropping, and every reader, relies on one store having a whole blob. A second form would double what the checker must attack.

A facility with three racks or more that keeps months of scans on its stores, and has no archive, would be better off with coding within each blob.

## Repair

A small frame used to cost a request of its own, and a plan of its own. Now one request copies many blobs, and records with the same holders are planned as a run.

| Change, on a busy machine | Before | After |
|---|---|---|
| Planning in runs, for a record | 33 to 62 µs | 12 to 23 µs |
| Opening a pack once, for a small frame | 50 µs | 22 µs |
| Passing over the copies that stay, by sets: the two plans of 24,000 records | 171 and 243 ms | 110 and 161 ms |
| That, a stream for each source, and no second proof of slices: the stores' core-s for a lost GB, half of it slices | 7.9, 8.7, 7.4 | 7.6, 6.2, 6.5 |
| The same runs, in MB/s on three cores | 258, 235, 279 | 277, 353, 303 |
| The same changes with frames of 16 kB, in MB/s on eight cores | 106, 131 | 117, 148 |

The new planning gave the same plans as the old for 20,000 random cases.

The first benchmark binned its slices, which hid their cost. A source decodes each slice to prove its digest, and the next audit had the target do so again, on one thread, while nothing was copied.
That second proof is for copies that a worker may have made, so it is now skipped for those that upkeep made itself.

Small frames have no hot spot left. A store spends about 60 µs on each, spread over listing, checking, the request and the index, and the leader as much again on plans and the new manifest.
The leader has one core, so repair of such frames stops growing at about 20,000 a second.

Quick repair could make scans late, so the copier rests between requests. It works 70% of the time beside running scans, and 10% while they queue.
Third copies and moves also get 10% from a second before a scan's last frame until 5 s after. Without that limit, a queue of scans would keep each other's third copies away.

| On a quiet machine, with a core for each store; three runs | |
|---|---|
| A small scan's tail on eight stores: alone; straight after another, s | 0.44, 0.43, 0.69; 0.33, 0.42, 0.34 |
| With a drain; a repair, begun a second before its last frame | 0.35, 0.42, 0.39; 0.43, 0.41, 0.42 |
| Repairing 0.7 GB of frames of 260 kB on six stores; on twelve, MB/s | 909, 802, 819; 788, 797, 738 |

The last row shows no growth. Each repair took under a second, so it may show only the fixed cost of twice as many audits. The tails were not measured without the new rule, so its own gain is unknown.
An empty fourth store came within ten points of the others in 4.6 s, at 70 MB/s on three busy cores. Balancing moves one scan at a time, and reads every copy that stays.

A longer comparison on a quiet machine was mostly lost, since its runs with large frames passed their time limit while they were still filling the stores.

## Growing with the stores, and giving way at full ones

To see growth, `benchmarks.repair --link-mbit 200` caps what each store receives. What a store sends is not capped. Reading the planner showed one obstacle:
each scan chose its targets alone, so all that were repaired together chose the emptiest store. A plan now counts the copies of the other rounds that are under way.

| MB/s on a quiet machine, one run each | Before | After |
|---|---|---|
| 6 stores, each receiving 25 MB/s (`--scans 12 --rows 64 --columns 1024 --angles 500 --bin 4 --events gone`) | 61 | 64 |
| 18 stores, with 36 scans | 83 | 111 |
| Frames of 16 kB on four stores, with all of loopback at 1 Gbit/s | 93, or 74% | 98, or 79% |

So repair grows, but three times the stores give 1.7 times the rate. These repairs take under 5 s with their last audits, and a scan this small has one target and one of only six turns.
The 66% that small frames got earlier was on three busy cores, and nothing was changed for them.

Third copies were meant to get a tenth of a store's time while frames queue there. But a rest was at most 2 s, and a batch takes about 1 s on a full store, so they got a third.
A series on saturated stores had 5,802 copies made beside it. A move now rests for 10 s while the queue lasts, unless a repair or a drain is pending. Its gain for that series was not measured.
