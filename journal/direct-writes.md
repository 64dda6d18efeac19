# Direct writes, and recent frames in a ring

## Problem

A profile of 0.5.0 put 100 core-seconds of a Kestrel scan into writing and syncing its 50 GB. Each byte was copied into a fresh
page of the cache, which a virtual machine may first have to get back from its host. Recent bands were cut in Python, one at a
time, from blobs that only one process could see.

## Writing

Appends through `Disk.write` on ext4 on a virtual disk, with one sync each. CPU in microseconds, two runs on a busy machine:

| Append | Through the cache | Direct | Chosen |
|---|---|---|---|
| One blob of 6 kB | 334, 399 | 316, 324 | Cache |
| 32 of 6 kB | 574, 588 | 463, 492 | Cache |
| 16 of 90 kB | 1,016, 1,511 | 797, 860 | Cache |
| One of 4.5 MB | 3,999, 4,001 | 966, 1,011 | **Direct** |

For the last row 0.5.0 took 4,120 µs on memory that had been used before, and 22,457 on memory that had not. So 50 GB cost 46 to 250
core-seconds, and now cost 11. That is still ten times the floor. A direct append took 9.4 to 9.8 ms, against 7.0 to 8.0.

A direct write needs aligned memory. Aligning every buffer would have bound all callers, and copying into one costs a pass over
the bytes. So a large blob is padded in the file until its offset matches its address, which costs 2 kB on average. Only its first and last page
are copied. This is why a line records the bytes before its blob.

Small blobs stay in the cache, although direct writes are a little cheaper for them too. With everything direct, a worker that is behind cost the store
9.1 and 37 µs a band in the first two cases of `benchmarks.bands`, against 7.1 and 28. That was one run on a quick disk, and a slow one would
pay a seek for each thin band. The line is at 512 kB, where frames also stop sharing parcels.

## Reading

| Reading a slice of 4.35 MB | Time, ms | CPU, s a GB |
|---|---|---|
| From the cache | 1.1 to 1.3 | 0.24 to 0.28 |
| Through the cache, from the disk | 3.5 to 4.3 | 0.51 to 0.55 |
| Direct | 0.9 to 1.0 | 0.03 to 0.04 |

That disk's host probably had the bytes in its own memory. A large blob that is read whole is now read directly: by the scrub, which then tests the disk
and not the cache, by repair, and for a reader of packed slices. Such a reader used to have each slice read twice, to check it and to send it.
It is now held whole, up to 8 MB, so one group has 51 such readers on a store at once and not 256. The scrub rests while the disk is being written.

Parts of blobs go through the cache. At first every large read was direct, which would have read a slice above 8 MB twice from the disk.

## The ring

Recent frames are copied into one shared mapping, with a table of eight ways that may forget. One native call makes the whole answer, in any of a
store's processes. The copy costs 0.5 µs for a small frame, and leaves the blob's buffer free for the next one.

| For each band of a small frame, µs | 0.5.0 | Now |
|---|---|---|
| Decoding the request | 0.42 | 0.08. Names are checked only before they can become paths |
| Finding, cutting and joining | 0.80 | 0.10 |
| The same from the page cache | 1.5 | 1.5 to 2.0, unchanged |

With 8 MB frames at 20 a second, three runs each:

| Ring | Bands from the disk | Stores' CPU, ms a frame | Acknowledgement p99, s |
|---|---|---|---|
| 48 MiB, which is as 256 MiB for Kestrel on three stores | 43% to 64% | 32.6, 36.9, 35.2 | 0.14, 0.16, 0.25 |
| All of the last 5 s | Under 1% | 36.0, 37.0, 35.9 | 0.11, 0.15, 0.11 |

So there is no cliff on a quick disk, and the larger ring saves no CPU. It may still grow to 1 GiB, because on a slow disk those reads would compete with
the writes. It starts again from its beginning once the frame there has expired, so it touches only what five seconds need.

## All of it together

0.5.0 against 0.5.0 with these changes and [the new packs](self-describing-packs.md) alone. `benchmarks.ingest`, three runs in turn on an otherwise idle machine of 32 cores.
The first pair ran on memory that had never been used. In the third, the host took 55 s of CPU from the new code's run.

| Frames | Figure | 0.5.0 | New, through the cache | New |
|---|---|---|---|---|
| 8 MB, 40 a second | Stores' CPU, ms a frame | 89, 34, 35 | 49, 35, 49 | 41, 33, 35 |
| | p99, s | 0.40, 0.11, 0.13 | 0.15, 0.10, 0.26 | 0.11, 0.12, 0.14 |
| 8 MB, 30 a second, disks held to 350 MB/s | Stores' CPU, ms a frame | 98, 36, 37 | 60, 38, 44 | 46, 34, 43 |
| | p99, s | 2.9, 0.13, 0.11 | 0.91, 0.10, 0.13 | 0.62, 0.09, 0.21 |
| 10 kB, 5,000 a second, 20 workers | Stores' CPU, µs a frame | 650, 641, 619 | | 521, 574, 684 |
| | p99, s | 0.39, 0.29, 0.23 | | 0.11, 0.15, 4.0 |

`benchmarks.tail --rows 1024 --columns 1024 --angles 800 --workers 12 --worker-cores 2 --rerun --read-volume`, likewise, on a virtual disk:

| Seconds | 0.5.0 | New, with large blobs always direct |
|---|---|---|
| Stores' CPU | 46.8, 25.3, 28.8 | 21.8, 27.6, 18.9 |
| Tail | 5.4, 3.7, 5.1 | **8.2, 43.4**, 2.9 |
| From then until a reader has the volume | 1.6, 1.6, 1.8 | **3.0, 2.8, 3.1** |
| Re-run | 5.2, 3.8, 4.9 | 3.4, **11.2**, 4.1 |

The cause of the two long tails was not found. In the longer one, acknowledgements stood still for 4 s, so the disk had probably stalled, and workers then
needed it for frames that had left the ring. The reader's lag may come from reading the disk too. On four busy cores a smaller scan showed neither.

The same command ran again on commit 6fee179, which has the rule below and [layers](layers.md), in turn with 0.5.0 and with direct I/O forced off but for drafts.
There was time for only two runs of the new code, and in the first round the host took much of the CPU.

| | 0.5.0 | New | New, through the cache |
|---|---|---|---|
| Tail, s | 6.5, 5.5, 4.1 | 6.2, 3.9 | 4.8, 3.5 |
| Volume in hand, s | 8.5, 7.7, 5.7 | 8.7, 7.1 | 8.1, 6.6 |
| Re-run, s | 6.4, 5.9, 4.5 | 6.8, 3.8 | 5.7, 3.0 |
| First look, s | 0.88, 0.36, 0.26 | 1.18, 1.38 | 0.53, 0.91 |
| Acknowledgement p99, s | 2.49, 0.12, 0.06 | 1.15, 1.12 | 1.01, 0.84 |
| CPU of stores; of workers, s | 48, 28, 22; 77, 53, 43 | 37, 27; 83, 87 | 33, 26; 83, 79 |
| Read from the disk, GB | 0 | 6.2 | 1.1, 1.5 |

The long tails did not recur. Where all stores share one disk and memory is ample, the cache was a little better in both pairs.
The late acknowledgements and the workers' CPU do not come from direct frames. We put them down to layers: the reads through the cache are about the size
of the drafts, and scans were cut whenever the disks or the link were short. They are now cut only for the link. That was not measured again.

## Slow disks

The slow disk above limits only writes, which hid what direct writes cost later. With reads held to 100 MB/s as well, all bands of 40 frames of 8 MB took
2.1 s to read back, in three runs. So a store now goes through the cache while its large appends take longer than 20 ms plus their bytes at 200 MB/s, averaged over
about eight. CPU is not what such a store lacks. The same reading then takes 0.34 to 0.36 s, and writing takes 2.1 s either way. Drafts stay direct.
The runs in the tables above were not repeated with this rule.

A write's time was at first compared with its own bytes alone. So a quick disk at its limit passed for slow, because of its queue, and was then written through the page cache.
The bytes that are ahead of a write now count too. Two overloaded stores on a shared virtual disk synced 400 MB/s before and 617 after, in one run each. `experiments.raw_disk 2` got 690 to 885 from that disk.

## Wrong guesses, and what is left

- Direct writes would halve a store's CPU. They do so on fresh memory, and on used memory the gain is within the noise of these runs of five seconds. They mostly
  remove the bad case.
- A leaner pool would make a hop to a thread cheaper. One callback in place of two, or a bare queue, took 122 to 209 µs against 126 to 166. The wake-ups are the cost.
- Hashing would be worth trimming. The digest of 8 MB takes 0.12 ms, and the second store's check 0.5 ms, against 2 ms for packing. Each byte is hashed once
  as pixels, once as it is packed, and once at each machine that receives it. Only Python's share was cut: a small frame's check went from 5.2 to 2.0 µs.

With 8 MB frames, a store's time is now 36% in the kernel, mostly for sockets and wake-ups, 25% in Python, 12% in packing, 9% in checksums and 9% in copies.
