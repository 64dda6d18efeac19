# A frame's way from a store to the engine

Under mixed traffic the stores of 0.4.0 collapsed, because their cost followed tasks times frames. For each band a store opened
a file, parsed its index and checked each block in Python, and gave up the GIL at each of five system calls.

## Before and after

| Step | 0.4.0 | Now |
|---|---|---|
| Packing | For each 8 rows a Blosc call, an allocation and two hashes. Then a copy to join them | One native call and one allocation. Each row's CRC is taken as it is packed |
| The second store's check | Two hashes for each 8 rows, in Python | One native call |
| Finding a recent band | A thread hop for each request. For each band `open`, three `pread`, `close`, and the whole index hashed and parsed | A look-up and a slice, on the event loop. No system call and no hash |
| Finding an older band | The same | A thread hop, `open` and `close` for each request. Two `pread` and a CRC for each band, without the GIL |
| The answer | A copy into a message with an item for each block | A copy into one body, after a table of sizes |
| Receiving | A copy to join the pieces, and an object for each block | The same copy, and an object for each band |
| The worker's check | Two hashes for each block, in Python | One native call for each band |
| Staging | A thread hop, a Blosc call for each block into a new array, and a copy if the rows are not whole blocks | Nothing. Bands stay packed in the answer's body |
| Into the engine | A copy into another new array | A thread hop, and one native call that unpacks into the engine's input |

Freed buffers stay on the heap, so none of these allocations faults in new pages once a node is warm.

`python -m benchmarks.bands` gives the CPU of both ends, here in microseconds a band. The machine was busy, and runs differ by
up to a third. For 0.4.0 it ran with that release's calls put in.

| Band, and bands in a request | Store: 0.4.0 | From disk | From memory | Worker: 0.4.0 | Now |
|---|---|---|---|---|---|
| 2 x 128 pixels, 512 | 79 | 5.2 | 2.8 | 21 | 2.7 |
| 16 x 512, 256 | 51 | 16 | 10 | 64 | 17 |
| 32 x 2048, 4, as for Kestrel on 16 stores | 252 | 170 | 104 | 335 | 200 |
| 32 x 2048, 24 | 221 | 99 | 59 | 263 | 120 |

A Kestrel scan on 64 workers has 194,000 bands. By the third row and the codec's speeds, packing, serving and fetching it come to
about 66 core-seconds, against 140. That is worked out, and not measured on 64 workers. The row has one store and one worker, so
it leaves out the contention for the GIL that made 0.4.0 dearer under load.

## Options

| Option | Measured | Kept? |
|---|---|---|
| Reading in a thread, in Python, from the packs | 73 us for a thin band, as before | Only for what the native read refuses, since it can tell why |
| One native call for all the bands of a request | 5 us | Yes |
| Recent frames in memory, up to 256 MiB and 5 s | Below | Yes, for latency |
| A standing subscription that pushes each band | 3.8 + 2.4 us a thin band at store and worker, against 0.8 + 1.2 by requests. For Kestrel 45 + 41 against 80 + 131 | No |
| One that pushes a chunk at a time | 0.4 + 0.3 us; 40 + 33 us | No |
| Requests that name frames by number | Names are 48 bytes a band, and decoding all messages was 1.5% of a store's time under the GIL | No: a store would need each scan's records |

`python -m experiments.band_subscriptions` measures the cheapest subscription that could be, a bare TCP stream. It would save a
Kestrel scan at most 27 core-seconds of the 450 that we aim for, and under mixed traffic serving bands was 7% of a store's time
under the GIL. For that, stores would have to know leases, workers' windows and which holder sends each frame, and hedging and
backlogs would still need requests.

### Memory against the page cache

These are `benchmarks.tail` runs with three stores, with and without recent frames in memory, three of each, at load averages of
about 60 to 120 on 32 cores.

| Frames, and rows a task | Stores' CPU, s: with | Without | p99 to acknowledge, s: with | Without |
|---|---|---|---|---|
| 80 x 128 at 1,500/s, 4 | 7.4, 7.4, 7.2 | 7.2, 9.2, 7.2 | 0.12, 0.13, 0.47 | 0.61, 3.26, 0.85 |
| 384 x 320 at 400/s, 8 | 12.5, 13.7, 12.1 | 10.5, 9.7, 11.4 | 0.15, 0.14, 0.23 | 0.41, 0.29, 0.22 |
| 2048 x 512 at 100/s, 128 | 16.5, 13.8, 13.9 | 14.4, 17.0, 14.6 | 0.24, 0.28, 0.14 | 0.20, 2.40, 0.12 |

Memory saves no CPU in such short runs, perhaps because its pages must first be faulted in, and it adds up to 300 MB to a store.
It was kept because small frames are acknowledged sooner when no reading thread competes for the GIL, and because live scans then
do not wait for a slow disk's reads. A quiet machine may show less of a difference. That memory later became [a ring](direct-writes.md#the-ring).

## What is still checked

A store checks every band that it reads from a disk, and a failure there starts the repair, as before. It does not check what it
serves from memory. The worker checks every band against checksums made when the frame was packed, and asks the other holder
if one fails. A copy that rots on disk while it is served from memory is found by the next read or by the scrub.

## Wrong guesses

- Memory would be the large gain. Nearly all of it came from not handing the GIL round, and the page cache is almost as cheap.
- A frame could be kept as soon as it arrived. A store never replaces a sound copy with other bytes of the same name, so memory
  must hold what the disk kept, and takes it after the write.
- The thread that leads the engine could unpack. That is serial, and with 16 cores it would take about as long as the adding, so
  another thread unpacks the next chunk meanwhile.
