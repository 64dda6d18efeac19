# Sharing a store's memory

## Problem

A store set aside a frame's size as soon as its request began, up to 750 MB, and served 256 readers. Both went to whoever
came first. With 180 connections to each of three stores, each sending 1 kB/s, one group made 45 of 45 requests of
another fail. With 1,980 readers at 64 kB/s it was 20 of 45.

A write that was given up on also gave its allowance back, while its bytes stayed in the thread pool's queue. With a disk
that never answered, 300 such writes of 8 MiB left the process at 2,454 MB.

## Options

Only the last was built. The others were ruled out by argument.

| Option | Verdict |
|---|---|
| A least rate for each connection | More connections, a little above the rate, do the same harm. A group on a thin link could not work at all |
| Count bytes as they arrive | A sender can stop just before the end. Frames that have half arrived can also block each other |
| A fixed share for each group | It is too small for one detector alone, or a few slow groups fill the store |
| Throw out a request of the group that holds most | It uses all the memory, but cuts downloads short, and must know which requests wait for their client |
| **A dynamic threshold: an owner holds at most twice what is free** | One comparison, with no clock. It serves senders, readers and other nodes. The ratio is also a priority |

Greedy groups get 512, 171, 57 and 19 MiB in turn, so the threshold alone runs out after about five of them. Hence the
last quarter, which admits one request of each further group: 32 more with frames of 8 MiB. Such a group is slow, but it
is served. The price is that a group alone gets 512 MiB and not 750 MB.

In the same two trials, 0 of 45 requests now fail. With three groups holding 180 slow senders each at every store, a fourth
streamed 630 frames of 1 MiB at 100 a second. Its acknowledgements took 69 ms at the 99th percentile, and 67 ms alone.

## A hung disk

Keeping the allowance until the thread has ended would count the bytes, but a hung disk would then use it all up, and the
store would stop passing frames on to its peers. A slow disk would also work through writes that nobody wants. So work
waits for a thread in its caller, and goes when the caller does. Only the 16 running writes stay: 197 MB in the same trial.

Frames were packed in the default pool, which reads of bands from a hung disk fill. They have threads of their own now.
