# Where a scan's CPU goes, and what was taken off

## Problem

A Kestrel scan with TLS took 1,050 core-seconds on two-core machines, and the aim was 700. On such machines a trace showed workers
spending 0.19 s on each early layer and 0.13 s on each last one, and running out of CPU in the last 3 s.

The profiles below are of a sixteenth of the scan with all its frames, by `perf` and `py-spy`, on eight cores of a machine with a load of 20 to 70.
That makes everything up to twice as dear as on a quiet one, so variants took turns.

| Share of CPU in 0.6.0 | Stores | Workers |
|---|---|---|
| The interpreter and the event loop | 43% | 12% |
| The kernel; of that, page faults | 34%; 4% | 27%; 13 to 19% |
| TLS | 10% | 3% |
| Our C, and zstd | 2% | 47% |

No Python function but the socket's write has over 4% of a store. At full size a store has sixteen times the bytes for each frame, and they then
cost about as much as the requests do. Stores take in or send 106 GB for the scan.

## What was kept

| Change | Gain by itself |
|---|---|
| A body's receiver is woken for each megabyte, by `SO_RCVLOWAT`, and not for each packet | At 2 Gbit/s with packets of 60 kB, 0.86 became 0.42 s a GB, and with TLS 1.78 became 1.35. One run each |
| The halves of a plane of residuals swap nibbles, and each half is a zstd frame | Packing an early layer takes 26 ms in place of 38. The scan's layers have 2.2% fewer bytes |
| The predictor asks for its next rows while it multiplies | 11.0 ms became 9.0 for packing, and 11.0 became 10.4 for unpacking |
| The inversion asks for the grid's rows early | 13.5 ms became 12.4, and with AVX2 18.5 became 17.0 |
| A worker touches its heap when it starts, as it does its sums | Faults in buffers were 5% of a first scan, and are gone. The cost has moved to the start, and a second scan gains nothing |
| Trimming counts the bytes that it returns | It counted faults, and one fault brings 2 MB of a large array. So a store could lose its buffers every second. Not measured apart |
| The scrub judges the disk over its last four steps | A single step often fell between two large frames, and found the disk idle. Not measured apart |

All together, and with other changes of the same days, in turn with 0.6.0 on a quiet machine of 32 cores. Every slice was right. The command is
`python -m benchmarks.tail --rows 256 --columns 2048 --angles 3000 --workers 8 --worker-cores 2 --stores 8 --link-mb-s 125 --tls --reserve-mb 800`, with two processes a store.

| | 0.6.0 | Now |
|---|---|---|
| Stores, core-seconds | 50.3, 45.8, 41.3 | 44.0, 39.4, 42.9 |
| Workers, core-seconds | 87.0, 82.1, 76.3 | 76.3, 69.9, 76.2 |
| MB returned | 1,452 | 1,421 |
| Tail, s | 3.69, 3.65, 3.65 | 3.67, 3.61, 3.66 |

The medians fell by 6% and 7%, which is within the range of the runs. **The aim of a third less is missed.**

### Why nibbles

zstd cannot be told, through its Python binding, to code bytes without looking for repeats. An early layer's second plane holds about two bits a byte.
Such bytes repeat by chance, so that plane took 11 to 16 ms to pack, and the repeats cost more bits than they saved. Two nibbles in a byte seldom repeat.

| kB for a Kestrel row | Whole | After a cut at 60% | 70% | 80% | 90% | 98% |
|---|---|---|---|---|---|---|
| Bytes | 4,176 | 2,443 | 2,006 | 1,628 | 1,263 | 934 |
| Nibbles | 4,095 | 2,440 | 2,079 | 1,579 | 1,199 | 841 |

Residuals of about five bits lose, because their two nibbles then tell of each other. Slices of 33 pixels a side grow by 5%, from the frames' headers.
The first frame's size tells the two layouts apart, so a blob keeps its magic.

## What lost, or was not built

| Option | Measured | Verdict |
|---|---|---|
| TLS by pyOpenSSL, whose wheel has OpenSSL 4 | In memory, 0.38 s a GB to send and 0.54 to receive, against 0.71 for each | A tenth of the stores' CPU, for a second TLS stack with a check of host names of our own. A Python with a newer OpenSSL [gains as much](store-front.md#tls) |
| aiofastnet's transport | 1.4 to 1.8 s a GB on the paced link, against 1.1 to 1.6 | Dropped |
| A smaller zstd window, to find fewer repeats | 26 ms for that plane, and 18% more bytes | Dropped |
| Fitting the weights on runs of four pixels, to miss the cache less | 0.6% more bytes in a last layer | Dropped, since those bytes are the tail |
| Asking early for the slice's rows in the inversion | 1 ms less with AVX-512, and 1 more with AVX2 | Dropped |
| A predictor in 16 bits | Not built. By its count of instructions it saves under 2 ms a pass | A whole slice's weights already reach 32,064, so the wide loop would have to stay |
| Keeping an estimate's steps, so as not to unpack it | Not built. It saves about 11 ms a row | It doubles the layers' memory |
| Senders pack frames | Not built. It takes 9 GB off the 106 | A store must still unpack each to check its digest |
| Blosc unpacks detectors' frames, after Python has framed them anew | 7.9 ms for 8 MB, against 4.3 | Dropped. Our loop now calls liblz4 for each block, at the same speed as the decoder that we had written |

**The largest item left is the number of requests for bands.** In the trace, a chunk had 29 frames on 15 stores, so a scan made about 100,000 requests for two bands each.

## The reader

The client now uses the same connections as the nodes, so a slice lands in one buffer. I guessed that one loop could then decrypt a whole volume, and deleted
the [tunnels](packed-reading.md#receiving) for the second time. They came back for the second time.

| `benchmarks.volume --rows 320 --angles 600`, on a quiet machine, without each run's first reading | Packed MB/s |
|---|---|
| 0.6.0 | 667 to 689 |
| One loop | 430 to 531 |
| Tunnels under the new connections | 652 to 679 |

**The aim of 1,000 is missed.** A slice costs that machine about 40 ms in the client, so eight cores would just reach it if they did nothing else and never waited.
Twice the streams gain about 4%.

A test of layers then hung in 7 of 12 runs on overloaded cores. Early layers that came before their row's memory was touched stayed packed until the
slice was published. The reader now unpacks them once the memory is ready, and 24 such runs passed.

## Still missed

- **Small frames.** With 24,000 a second offered, three stores saved 19,017 to 19,459, and in 0.6.0 18,906 to 19,867. The aim is 20,000. A frame costs 360 microseconds, and the profile is flat.
  The process that owns the disk is full, and the other three are half idle. On another machine, three runs gave 16,911, 18,607 and 21,367. Gathering for half or twice as long,
  waiting for 16 frames and shedding connections sooner each gave 19,100 to 20,800, which is inside that range, so none was kept.
- **`reconstruct`** of 3000 x 32 x 2048 took 3.7 to 4.1 s of user time on that machine, and 3.7 to 3.9 in 0.6.0. A third of its CPU is spreading samples, whose stores nearly all
  straddle two cache lines. Putting eight rows side by side in the grid would align them, but every user of the grid would change.

## Tracebacks with a scarce disk

[Two shifts](shift-runs.md) had left tracebacks in the stores' logs, whose text was not kept. Three shifts with the disk at 200 and 400% now left none.
The stores' server had lacked a status line for a caller that has left, and a856fe2 added it. Taking that line out again brought 13 tracebacks to a small shift, and its test stays.

## The whole scan on one server, before the release

74086924 and 0cba8444 took three turns. Their tails were 15.0, 8.4 and 9.2 s against 9.1, 8.3 and 8.7, so the last tuning gained nothing there. The first look got worse, from 2.1, 2.0 and 2.2 s to 2.5, 2.9 and 2.3.
The 15 s were a new machine's first run, on a busy host. The single run that had given 16 s before may have been the same.
