# A store as one process

This replaces the helper processes of [store-front](store-front.md#threads-or-processes), and the ring of [direct-writes](direct-writes.md#the-ring).

## The problem

A store grew by helper processes, because Python's TLS took the interpreter's lock for every record. Each helper had a gate of its own, so there was no one order.
It copied every batch to the first process through a socket, and it decrypted and relayed whatever else came on its connections: slices, parts and reads.
Recent frames had to be copied into shared memory, and each band out of it. Since [TLS loops in C](tls.md#without-private-names), the reason for all that was gone.

## Options

| Option | Outcome |
|---|---|
| Keep helpers, and receive into shared memory | Not built. A ring must never overwrite a body that another process is still writing to disk, and a mistake there loses data |
| A blocking thread for each connection, as in the bare path | Not built. The gate, the guard and the hedging would have to be thread-safe, and 10,000 idle connections would need as many threads |
| Lend the socket to a thread for every large body | Built. A fetcher took 1.29 to 1.50 core-seconds a GB on Zen 3, against 1.09 to 1.23 on the loop, leaving out one disturbed run |
| **Lend it only while the process uses over 0.6 of a core** | Chosen. The same rule decides where frames are checked and packed |

The rule goes by the whole process's CPU time, which moving work between the loop and its threads hardly changes. So it does not flap.
If all threads are taken, the loop does the work itself. So slow peers can use up the threads, but can stop nobody.

Recent frames now stay in the buffers that they arrived in, and Python's reference counts say when those are free. Bands and batches go to the socket as lists of views.

## Wrong guesses

- **Holding the buffers would be free.** For 5 s of frames the heap had to grow by a GB, and receiving took 1.4 core-seconds a GB during that time. Frames now stay only half as long again as workers have needed.
- **Copies and the loop would be most of the gap to the bare path.** Without them, the cost at modest rates did not move on Zen 3. [bulk-path](bulk-path.md#where-the-rest-goes) has where it is.
