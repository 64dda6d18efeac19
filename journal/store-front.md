# A store's front, and its cores

## Problem

A small frame cost a store about four times what it costs a bare Python store with the same commit rule, and a third of the
loop's time went to aiohttp's server. Each store used one core, however many its machine had. A mixed shift at 60% of its
compute therefore waited 15 s for acknowledgements.

All figures here are from eight cores of a machine whose other cores were busy (a load of 50 to 100 on 32), with data in RAM.
That makes everything up to twice as dear as on a quiet machine, so compare only within a table.

## The server and the caller

| Option | Outcome |
|---|---|
| A fast path for frames beside aiohttp, on one port | Not built. One connection carries frames, greetings and reads, so every hot route would have needed two front ends |
| Another framework's server | Not tried. Those for ASGI push a body to the handler in pieces, so it can neither land in one buffer nor be left unread |
| **Our own connections, llhttp for headers, and aiohttp's handlers and middlewares on top** | Chosen. Tokens, limits, errors and metrics stay written once |

The same connections call stores. By `python -m benchmarks.tls`, without TLS, one run of 0.5.0 and two of this:

| CPU | aiohttp | Now |
|---|---|---|
| A small request: server; caller, microseconds | 110; 250 | 30 to 40; 40 |
| Sending: server; caller, s a GB | 0.52; 0.59 | 0.30 to 0.35; 0.50 to 0.60 |
| Fetching: server; caller, s a GB | 0.83; 0.98 | 0.58; 0.46 to 0.52 |

Bodies go into `np.empty` from the kept heap. A pool of buffers would be unsafe, since a write that was given up may still be
reading one in its thread.

## Threads or processes

`python -m experiments.store_fronts` receives, hashes and packs on four cores. These are frames a second, with microseconds of CPU
for each, in the better of two runs. The other was up to 40% slower, and in the same order.

| | 10 kB | 10 kB, TLS | 8 MB | 8 MB, TLS |
|---|---|---|---|---|
| aiohttp, and threads that pack | 7,493 (131) | 3,250 (300) | 138 (11,605) | 56 (20,992) |
| Our front, and threads that pack | 13,658 (72) | 6,298 (163) | 292 (8,090) | 81 (15,385) |
| A thread for each connection, which also receives | 3,453 (384) | 2,527 (677) | 355 (8,491) | 37 (49,318) |
| **Four processes** | 73,377 (52) | 35,843 (105) | 376 (9,151) | 164 (16,974) |

Threads match processes only for large frames without TLS. Python takes its lock back after each TLS record of 16 kB, and a small
frame is nearly all Python. Threads that parse and decrypt in C would mean linking OpenSSL and a second copy of the token check, and were not built.

| How processes share a store | Outcome |
|---|---|
| Each owns some scans | Not built. A connection carries any scan, so most bytes would cross twice, and one fast scan would have one core |
| All append to the same packs | Not built. Drops, tickets and damage marks would need locks across processes, in the code where a mistake loses data |
| **One owns the disk and the ledger's connection, and helpers ask it a parcel at a time** | Chosen. The commit rule's code is unchanged. The owner's lock is the ceiling: it still appends every blob |

Connections stay with the owner until it is busy, because each process gathers parcels of its own. With helpers that joined at
half a core, 3,000 frames a second cost 1,234 microseconds each, against about 900 in one process at that time.

### Wrong guesses

- The loop's CPU time was taken for its load. The owner then ran at 97% of a core with idle helpers, since its loop spent the
  rest waiting for the writers' threads. Counting the loop's lateness too took two stores of three cores from 5,894 frames a
  second with a p99 of 2.24 s to 7,413 of 7,500 offered with 0.37 s.
- Lateness then counted in full, so a store that was denied CPU looked busy and spread its connections over all its processes. With three stores of
  ten processes on 0.15 of a core (`checker overload --scarce stores`, on a busy machine, one run each), a scan of 300 projections took 217 s, against 12 s with one process each.
  Lateness now counts for at most twice the process's own CPU time. The 27 idle helpers still took two thirds of the quota with their reports
  and their gates' timers. Without the reports they took 45% and the scan 24 s or more, and without the timers too 10% and 15 s.
  `benchmarks.ingest --scans 4 --fps 2500 --seconds 4` saved 7,780 and 9,205 frames a second before, and 8,520 and 9,769 after.
- Moving one connection in 16 requests was too slow, since a full store's connections make only five requests a second. With 13,333 frames
  a second offered to two stores, which shared their eight cores with the senders and the ledger, they saved 8,739. Counting all of a process's threads as
  its load, and not checking a helper's parcel again, gave 9,653 and 9,692. Moving a fifth of the busy connections ten times a second gave 11,364 and 12,133.
  On a quiet machine of 32 cores, `python -m benchmarks.ingest --scans 8 --fps 2500 --seconds 5` then saved 15,788 and 19,063 of 20,000 a second,
  on three stores of four cores with 20 workers. The p99 was 1.81 and 0.62 s.
- What was read of a connection moves with it, and was thought to be at most 128 kB. But each move read 64 kB more, and the channel cut a message at 256 kB
  without a word. The request then stalled. If it was refused, the next lost its first byte and got 405, which is how a shift found it. A sender that
  pipelines could have had wrong pixels saved. A connection with more unread now stays, and a message that is too long is an error. The test shows it only on uvloop.
- Closing a connection to move it is proper HTTP, but simple senders ignore `Connection: close`, and our own benchmark died of it.
  A plain connection is now passed to the other process between two requests. Only one with TLS is closed.
- Cold caches looked like the main cost of a small frame. Sleeping 5 or 15 ms in each turn of the loop, to take more at once, saved
  only 16 or 25%, and took the p99 from 0.26 s to 0.40 or 0.51. It was dropped.

## What a frame costs now

Microseconds of stores and ledger for a saved frame, on three stores, one run each. The bare store commits all scans in one batch,
and has no index, limits, hedging or reads.

| Frame; frames a second; scans | Bare store | 0.5.0 | Now | Over the bare store |
|---|---|---|---|---|
| 8 kB; 3,000; 4 | 295 | 1,111 | 765 | 2.6 |
| 164 kB; 600; 4 | 1,644 | 3,821 | 3,275 | 2.0 |
| 8 MB; 20; 1 | 34,875 | 61,875 | 46,438 | 1.3 |

The aim was 1.5, and only large frames meet it. These rows include the [direct writes](direct-writes.md). Remembering parsed
headers and tokens, and one ledger transaction for all scans' parcels, were not measured apart. The profile is now flat. A parcel costs about
2 ms, as much as four small frames: two hand-overs to a thread, a request and a hedge. One parcel for all scans is the next step.

## Faults

Four seeds of the fault campaign, 7100 to 7103, ran with three processes a store and connections moved at random all the time. Four at once,
beside 2,500 slow connections on the same eight cores, two missed a time limit and one did not end. Even a status then took 1.6 s.
Two at a time and alone, all four kept every promise.

## TLS

| Server's CPU, two runs each | OpenSSL 3.0 (Debian 12) | 3.6 (conda-forge's Python) |
|---|---|---|
| Receiving; sending, s a GB | 1.01 to 1.08; 1.14 to 1.28 | 0.55 to 0.64; 0.80 to 0.84 |
| A handshake, ms | 2.5 to 2.8 | 0.6 |

The handshake also differs in the [curve that this machine's configuration prefers](ledger-connections.md#options). The gain needs no code, only another Python,
so the deployment guide names it. pyOpenSSL brings a new OpenSSL in a wheel, but would add a Python call for each record, and was not tried.
The kernel offered no TLS.
