# The bulk path

## The problem

From the sender to the workers' input, 0.8.0 spends 8.7, 16.4 and 23.7 core-seconds on a GB of frames of 8 MB, 1 MB and 100 kB, with TLS.
A bare prototype with a blocking thread for each connection needs 2.7, 3.9 and 5.6. The targets are 3.5, 5 and 8, with acknowledgements within 0.1 s.

## The roofline

These are core-seconds for a GB of pixels on Zen 5 cores, over loopback. Frames pack to 0.63 of their size, and cross the network three times.

| Step | 0.8.0 | Floor |
|---|---|---|
| Hash and pack | 0.6 | 0.25 |
| Three crossings, in the kernel | 1.2 | 0.9 |
| TLS on those crossings | 3.7 | 0.5 |
| Check twice, and unpack | 0.75 | 0.3 |
| Two synced writes | 0.15 | 0.05 |
| **All that grows with the bytes** | **6.4** | **2.0** |

The rest does not grow with the bytes. The figures for the three sizes fit a cost of about 9 ms for each batch that is saved, whatever its size.
That is two requests, two appends on other threads, one ledger transaction, and some 35 wake-ups between them.

## The design

1. **A wide frame codec**, with the same bytes on AVX-512, AVX2 and any other processor.
2. **The sender packs and hashes.** A third fewer bytes make the first crossing, and the store only unpacks and hashes to check the digest.
3. **A quick standard TLS.** The cipher in Debian's OpenSSL 3.0 makes 2.5 GB/s, and that of 3.6 makes 8.6. Python also enters it once for each record of 16 kB. So take a recent OpenSSL from a wheel, and loop over the records in C without the interpreter's lock.
4. **Fewer batches.** A sender that is allowed 0.1 s can gather frames for 30 ms, so that small frames travel, and are synced and recorded, like large ones.
5. **The event loop stays**, with the HTTP front, the guard and the hedging. Once 3 holds, a large body costs the loop one call for each megabyte, and a thread for each connection would only add wake-ups.
6. **One queue and one budget** decide what a busy store does next, for frames, slices and readers alike.

## What each change gained

`python -m benchmarks.data_path`, in core-seconds a GB, three times in turn on a quiet machine of 32 Zen 3 cores. **Those have no AVX-512**, which both the codec and the cipher need for most of their gain.
The three sizes ran at once, on ten cores each. The host took CPU from the second round. Each row has the changes above it.

| Change | 8 MB | 1 MB | 100 kB |
|---|---|---|---|
| 0.8.0 | 8.3, 9.8, 9.7 | 14.6, 17.1, 16.8 | 21.6, 27.0, 24.4 |
| The wide codec | 8.2, 10.0, 8.8 | 13.9, 17.8, 16.0 | 22.7, 26.2, 22.8 |
| Other work, such as records in blocks | 8.4, 11.4, 9.3 | 15.2, 21.4, 16.6 | 22.7, 30.5, 24.8 |
| The sender packs and hashes | 8.1, 10.1, 8.0 | 14.5, 19.1, 15.2 | 22.0, 31.1, 22.3 |
| The quick TLS | 7.0, 8.2, 7.4 | 12.8, 16.8, 12.8 | 21.3, 25.5, 22.5 |
| Gathering for 30 ms | 7.5, 8.6, 7.1 | 8.1, 9.1, 7.2 | 14.2, 15.4, 13.4 |
| Checking on the loop, and fewer wake-ups | 7.3, 7.3, 6.7 | 7.5, 7.8, 7.2 | 14.8, 14.2, 12.9 |

On that processor only TLS and gathering stand clear of the noise. On four Zen 5 cores that other work kept overloaded, the result took 4.8 to 5.1, 5.2 to 5.5 and 8.2 to 11.0.
0.8.0 took 9.2 to 14.2, 23 to 30 and 15 to 19 in turn with it. It fell behind with the two larger sizes, which made it dearer than it is on idle cores.
One size at a time on eight of the Zen 3 cores, 0.8.0 took 8.0 to 9.4, 13.1 to 14.3 and 21.2 to 23.7, and the result 6.7 to 7.1, 6.6 to 7.4 and 12.1 to 12.7.
With 100 large frames a second, the p99 of acknowledgements fell from between 307 and 632 ms to between 100 and 111. With 40 it rose from between 89 and 129 to between 130 and 141, for a reason that was not found. Gathering doubled it for 1 MB.

**No size has met its target.** No quiet Zen 5 was at hand. [The figures of 0.9.0](earlier-figures.md#from-a-sender-to-the-workers-with-090) have the acknowledgements.

### The codec

Core-seconds a GB of pixels on Zen 5, from memory, as the best of three passes:

| | 0.8.0 | Portable | AVX2 | AVX-512 |
|---|---|---|---|---|
| Pack, with the CRC | 0.46 | 0.40 | 0.25 | 0.13 |
| Check | 0.09 | 0.09 | 0.08 | 0.03 |
| Unpack | 0.37 | 0.36 | 0.20 | 0.10 |

Only the packing of one group differs between them, so every pixel type and width takes the wide path. A test compares all three with a packer that is written from the format's description.

### TLS

`python -m experiments.tls_options`, in core-seconds a GB for sending and for receiving. Zen 5 is one run on a busy machine, and Zen 3 the two undisturbed runs of three.

| Option | Zen 5 | Zen 3 |
|---|---|---|
| No TLS | 0.21, 0.13 | 0.18 to 0.29, 0.10 to 0.13 |
| Python's `ssl` on the loop, as in 0.8.0 | 0.81, 1.18 | 0.78 to 1.07, 1.09 to 1.26 |
| Python's `ssl` on a blocking thread | 1.04, 1.01 | 0.98 to 1.07, 0.82 to 0.90 |
| pyOpenSSL's public interface, on a blocking thread | 0.77, 0.73 | 1.00 to 1.25, 1.20 |
| pyOpenSSL with a native loop over the records (**chosen**) | 0.52, 0.34 | 0.75, 0.54 to 0.76 |

In the disturbed run the chosen way took 1.30 and 1.04. Linking to the system's OpenSSL would need its headers, and would keep its slow cipher. The kernel here has no TLS. rustls, wolfSSL and s2n were not tried, since `cryptography` was a dependency already.
At first that took three private attributes of pyOpenSSL, [which are gone](tls.md#without-private-names). Its tests put Python's own TLS at the other end.

## One queue

A store that was short of CPU had a second queue for readers, with two shares of its time, a count of the frames that kept their scan's timetable, and a door at which readers' connections were left unread.
The share depended on a guess at whether a detector was being held up, which [a store cannot know](bugs/admission/readers-starve-on-a-crowded-machine.md). All of that is gone.
Each step of a read now takes a turn at the gate. While a strained store has scans to save, it gives one such turn at a time, and rests for eight times as long after it.
The price is that the requests of readers who keep hanging up and calling again are parsed, as they always were under TLS.

`python -m checker overload --scarce stores` allows an earlier scan to end 2 s later in the rush. All runs were on a busy machine, and those with a star ran side by side.

| Readers get | The earlier scan's delay, s |
|---|---|
| 3% or half, as in 0.8.0 | 1.2, 1.0* |
| A ninth of the time, and all the gaps between frames | 2.0, 3.2, 3.8* |
| The same, and a frame's room is not kept from later scans | 8.5 |
| A ninth of the time (**chosen**) | 1.7* |

**That check still fails.** In all runs but the first, admission refused two of the three lone scans, for 0.8.0 too. Admitting only half of the stores' rate would refuse still more, so it was not built.
Those scans come as one small plain request a frame, and that cost is unchanged. `--scarce disk` passed in its one run.
Readers beside a detector that is slow by itself now get a few reads a second, which is still fewer than its test asks for.

## Wrong guesses

- The gaps between frames would be free for readers. Under a quota they come out of the same budget.
- Admission would have made it needless to keep a frame's room for its scan. So that stays, and so do the gate's rules for slow bodies and for senders who hang up.
- A newer OpenSSL would be enough by itself. Without the native loop it is slower than Python's on Zen 3.

## At rest

With 100 stores and SQLite, the stores used 4.9 cores. Greeting a large tier less often left 2.7, and looking at all peers in one waking left 2.1, in one run each.
A cut between two of so many stores now shows after up to 20 s, and not 2. Three stores use 0.03. Each store still wakes four times a second for each of its report, its free space, its load and its connections.

## The quarter scan

0.8.0 and 9680cc2 took turns on 32 virtual cores without AVX-512, with sectors off. The second has this bulk path, [ranges](ranges.md) and [the cheaper ledger](ledger-cost.md).
The host was noisy: the cores waited for it for 48 to 215 s in a run. Only the two runs with 48 s are a fair pair.

| Run | Waited, s | Workers | Stores | Ledger | Coordinators | All core-seconds | Acknowledgement p99, s | Tail, s | In hand, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.8.0 | 215 | 207 | 192 | 41 | 5 | 445 | 11.3 | 17.8 | 20.7 |
| New | 48 | 134 | 71 | 13 | 3 | 221 | 0.47 | 4.7 | 7.6 |
| 0.8.0 | 176 | 145 | 116 | 28 | 4 | 294 | 2.8 | 10.0 | 12.7 |
| New | 168 | 138 | 73 | 14 | 4 | 229 | 0.75 | 6.4 | 9.2 |
| 0.8.0 | 48 | 135 | 102 | 24 | 3 | 264 | 1.3 | 4.6 | 8.6 |
| New | 69 | 142 | 78 | 15 | 3 | 237 | 0.61 | 6.0 | 8.0 |

The target is 90. The workers are unchanged and now take three fifths, and the tail has not moved. So they come next.

## The second pass

A store became [one process](one-process.md). With that came no joining of batches, no copies into a ring or out of it, direct writes for batches of small frames, no `Expect` at a quick store,
no parsing of the index for each listing, and cheaper answers, timeouts and hedges. **These were timed only together**, in three turns with 5d14fa24 on 32 quiet Zen 3 cores. The sizes ran at once, on ten cores each.

| | Before | After |
|---|---|---|
| Core-seconds a GB, 8 MB | 8.1, 6.6, 6.2 | 6.7, 6.9, 6.4 |
| 1 MB | 9.7, 7.2, 6.8 | 7.0, 7.5, 7.0 |
| 100 kB | 18.6, 12.7, 12.6 | 12.0, 12.7, 11.8 |
| Plain frames of 10 kB a second, one to a request, on three stores of four cores | 14,200, 15,900, 16,900 | 6,900, 7,300, 6,700 |

The first run before was on fresh memory. So the cost did not move, and **tiny plain requests lost over half their rate**, since they now have one core in each store. They cost 400 µs either way.
The version in the table handed every large body that it received to a thread.

These followed, and were timed alone on busy Zen 5 cores:

| Change | Without | With |
|---|---|---|
| No BBR between ends on one machine: sending, core-seconds a GB | 0.84, 0.92 | 0.65, 0.66 |
| Gathering ends once all of a sender's callers wait: 600 frames of 8 kB from eight threads, s | 1.95, 1.98, 2.03 | 1.12, 1.29, 1.40 |
| `submit` keeps 512 small frames under way, and not 64: 4,000 frames of 8 kB, s | 1.62, 1.83, 1.82 | 0.88, 1.01, 0.96 |

The last row also has the change above it. Both came from `benchmarks.interfaces`, in which sending was the worst gap of the Python client. The worst that is left is plain HTTP, at 4 ms for each tiny slice or frame.

With all of that, and with [threads only for a busy process](one-process.md#options), c4ce9109 took three turns with 5d14fa24 on Zen 3. The two also differ by other changes.
The last three rows are `benchmarks.ingest` on two stores, each of which then holds every frame, with data in RAM and no TLS.

| | Before | After |
|---|---|---|
| Core-seconds a GB, 8 MB | 7.0, 6.5, 6.6 | 5.4, 6.1, 6.2 |
| 1 MB | 7.8, 7.1, 7.0 | 5.8, 6.7, 6.5 |
| 100 kB | 17.9, 12.5, 12.8 | 10.1, 11.7, 10.9 |
| Acknowledgement p99, ms, 8 MB | 153, 111, 85 | 51, 72, 62 |
| 1 MB | 152, 95, 95 | 74, 86, 110 |
| Cores at rest, with three stores and etcd | 0.27, 0.29, 0.28 | 0.24, 0.29, 0.28 |
| Plain frames of 8 MB saved a second, of 240 | 92, 99, 117 | 111, 151, 169 |
| Their CPU at the stores, ms | 60, 55, 55 | 35, 28, 26 |
| Plain frames of 100 kB saved a second, of 4,000 | 3,560, 3,600, 3,710 | **2,450, 1,870, 1,840** |

So one process wins where bytes are the load, and loses where single small frames are. These ran once each, and only after:

- The quarter scan took 187 core-seconds, and its stores 61.5. Acknowledgements took 0.43 s at p99, and a reader had the volume after 7.9 s. The cause of that p99 was not found.
- 100 stores with SQLite used 0.89 cores at rest. On five overloaded cores they used 2.1, as they did before.
- One reader on six cores got 118 to 144 slices a second, or 2,000 to 2,400 MB/s. On Zen 5, a third of its time is the kernel clearing the fresh volume's pages.
- 16 readers beside three scans on 14 cores had a p99 of 1.0 s.

## Where the rest goes

`experiments/profiling` gave these core-seconds for the four stores in two quarter scans on Zen 3, in sectors, on commit a7b42e56. A first run on fresh memory took 99, half of it in writing.
The floor takes the best figures of `tls_options` for that processor.

| | GB | Measured | Floor |
|---|---|---|---|
| Sending: second copies, bands, and the reader's slices | 14 | 18 to 19 | 10.5 |
| Receiving: frames, parts and second copies | 14 | 13 to 14 | 7.5 |
| Writing to tmpfs | 14 | 11 to 12 | About 7 |
| Checking | 6.3 and 10 | 5 | 3 |
| Reading back, and scrubbing | 3 | 4 to 5 | 1 |
| Python on the loop, from the store's start | | About 12 | 0 |
| **During the scan** | | **58 to 60** | **29** |

So the target of 30 is the floor on that processor. Over half is in the kernel's sockets and in TLS, which cost nearly twice what they do for one warm buffer.
With 8 MB frames on Zen 5, `perf` has 37% of a store in the kernel, 27% in Python, 12% in OpenSSL, 12% in its copies and 8% in the codec and hash. A tenth of all is waking other threads.
Python's share is flat. Each request costs it about half a millisecond at such rates, and ten times less in a tight loop, so it is probably cold caches.

**`checker overload --scarce stores` still fails.** Its three lone scans bring 114 plain requests a second to stores that have 150 ms a second, so a frame may cost 1.3 ms with everything else included.
`benchmarks.ingest --all-cores 0.15` shows that load, and took 4.7 ms with the profiler on a busy machine. The request alone took 1.4. Admission is right to refuse two of the scans.
One batch for all scans would save about a third. Passing would take a front for frames that is not in Python.

**A bridge's CPU** is still twice that of 0.8.0. That is [the copy which lets frames outlast a kill](spool-drafts.md), and the cheapest way that was tried there saves an eighth.

## The third pass

### A profile by symbol

`experiments/profiling/by_perf.py` took a quarter scan on Zen 3, on commit 3d26e48b. The stores used 64 core-seconds during the scan, and 80 with their start and the reading back of every slice. The host was noisy.

| | Core-seconds |
|---|---|
| AES-GCM itself; the rest of OpenSSL; copying and clearing, mostly for it | 15.5; 3.7; 6.6 |
| Sending and receiving, in the kernel | 10.5 |
| Writing to tmpfs | 10.4 |
| Python | 10.9 |
| Waking threads, and the interpreter's lock | 7.2 |
| Checking | 4.2 |
| Page faults; reading back | 2.0; 1.6 |

The first three rows and the checking come to 51, and grow with the bytes. **So the floor of 29 above was too low for a loaded machine of this kind, and no change to requests can reach 25.** Only fewer bytes, a real disk or a newer processor can.
In the machine's first run, writing took 52, since the host had to supply each page. Writes to one pack then wait for its inode's lock, and acknowledgements took 8 s.

### What changed

| Change | Gain |
|---|---|
| A reader who follows a scan gets up to 16 early parts to a request | In a scan of 128 rows, its requests fell from 1,330 to 153. They had been half of all, and each needs a read of the ledger |
| Convoys, with frames packed in one call | On four shared cores, 10 kB frames went from 6,090 to 7,650 a second, and 100 kB from 2,430 to 3,080, in one run each |
| A frame's digest is checked 2 MB at a time, and not 0.5; heads that differ only in their length are parsed once; thin bands are joined up to 16 kB | Not timed alone. One run of `data_path` with all of them gave 6.1, 5.8 and 11.0 core-seconds a GB, which is no gain |
| Scrubbing passes over growing scans | Taken out again. Scrubbing still took 6% of a run, and a pass must read every copy |

**Convoys** undid the loss for small plain requests. The front gathers requests whose heads differ only in the frame's number, and hands them to the guard and the handler as one request of several frames.
So no check is written twice, as it would be in a native front. If that request is refused, each is handled alone. [The figures of 0.9.0](earlier-figures.md#reading-small-requests-and-rest-with-090) have three turns with 0.8.0.
The gain there is larger than on four cores, where the senders and the worker took half of the CPU. At first a convoy was also a batch. That halved the median wait, but made over twice as many batches and saved no CPU.

These ran once each on 32 quiet Zen 3 cores:

- One sender passed a series of 500 x 1,000 frames at 1 kHz to three stores, with TLS and the data in RAM. Acknowledgements took 47 ms at p50 and 85 at p99. No worker fetched them.
- One reader on six cores got 127, 144 and 154 slices a second, or 2,130 to 2,580 MB/s. On Zen 5, clearing the fresh volume's pages was 38% of its CPU, decoding 35% and the network with TLS under a tenth. So nothing was changed for it.

These ran on commit a941ebd5, on 32 Zen 3 cores of a noisy host, and not in turn with an earlier commit:

- **A disk near its limit.** Six stores with TLS, offered more than their one virtual disk can take, synced 1,750 MB/s. `experiments.raw_disk 6` got 2,063 before that and 2,072 after. That is one run.
- **1,024 x 2,016 frames at 1,865 a second were not kept up with.** Eight senders and 16 stores shared the machine, with no TLS and the data in RAM. All of three seconds' frames were saved, but at a fifth of the rate, and the last 12 s late. It was not profiled.
- **The quarter scan shows no gain.** The stores took 69.6 and 63.3 core-seconds, while the cores waited 547 and 209 s for the host. Acknowledgements took 7.4 and 0.77 s at p99.
  The tails were 15.1 and 3.5 s, and one reader had the volume after 19.2 and 9.9 s. In the profiled runs above it was only 3 s behind the tail. Why it is further behind now was not found.

## What is left

- **Requests that form no convoy** still cost a store twice as much of its one core. A stream of bands that a store pushes was not built either.
- **A cipher that uses VAES on Zen 3**, and a `BIO` of our own, which would save two of OpenSSL's three copies each way. `Binding` offers neither.
- **Plain senders** still pay for a batch with each frame of over 1 MB.
- **One queue** does not cover workers' bands, the allowances of memory or the bound on connections. The gate keeps its rules for slow bodies, for senders who hang up and for kept room.
- AVX2 has no wide CRC.
