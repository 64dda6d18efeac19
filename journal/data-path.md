# Where the CPU goes at 839 MB/s

Alone, packing a 4 MB frame takes 6 ms, writing it to RAM 2.7 ms, and reading one band 27 microseconds. In the running
cluster the stores use three to four times the sum of such costs.

| Option | Measured | Kept? |
|---|---|---|
| Build a slice's `.npy` with one copy outside the GIL, not with `np.save` | Packing 41 ms to 20 ms; page faults 6,092 to 356 | Yes |
| 64 rows a task and 12 stores, not 16 rows and 8 | Tail 15.5 s to 8.2 s | As advice: small tasks shorten a cold or late tail |
| Make glibc keep freed buffers | At quarter size, 93 to 89 core-seconds, but workers grow from 1.1 to 1.5 GB. At full size, a tail of 8.4 s against 8.2 s | No |
| LZ4 level 1, not 9 | 3.9 ms against 4.6 ms a frame, for 3% more bytes on the link | No |
| Byte shuffle, not bit shuffle | 6.9 ms, and 17% more bytes | No |
| One thread for bands and one for packing, not 32 | Overloaded stores used 54 core-seconds against 64 | No: one thread would serialise a cold disk |
| Idle return lanes skip ranking the rows | A scan of 3,001 narrow rows: 5.2 s before, 4.7 to 5.4 s after | Yes, but it did not close that gap |

Wrong guesses: that fresh pages from freed buffers were the cost (see the third row), and that filling tmpfs set the
tail (12 writers put the tail's 24 GB there in 1.7 s). The kernel's 70% share of the tail is not explained. Handing over
the GIL at every system call and every Blosc block is the open suspect.
