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

## One queue

A store that was short of CPU had a second queue for readers, with two shares of its time, a count of the frames that kept their scan's timetable, and a door at which readers' connections were left unread.
The share depended on a guess at whether a detector was being held up, which [a store cannot know](bug-readers-starve-on-a-crowded-machine.md). All of that is gone.
Each step of a read now takes a turn at the gate. A strained store gives one such turn at a time, at once while it has nothing to save, and otherwise after a rest of eight times the last step.
The price is that the requests of readers who keep hanging up and calling again are parsed, as they always were under TLS.
