# Earlier scans first, at a store

[store-gate](store-gate.md) later replaced these rules, and kept the window.

## Problem

Stores took every frame as it came, so the queue formed in the kernel and on the event loop, where nothing knows an order. On a disk of
50 MB/s, a scan that needed a third of it waited 6.1 s at p99 for its acknowledgements, once two later scans had joined it. Senders
that gave up sent their frames again, which added to the queue.

## Options

| Option | Outcome |
|---|---|
| Order the threads that write | Not built for writes. The queue is behind them, in the kernel and at the peer, and the CPU has none |
| Refuse later scans at once | Not built. A refusal costs almost as much as saving a small frame, and the sender is back in 50 ms. Holding a request blocks its connection, which slows the sender for nothing |
| A fixed limit on the bytes under way | Not built. A limit that suits a slow disk would throttle a quick one |
| A window that follows the time to save, filled in order | **Chosen.** It need not know whether the core, a disk, the network or the ledger is scarce |

The window is the rate of the last round times 0.25 s. A frame waits for at most 1 s, which is less than senders' patience, and is
refused before any work was done for it. A frame that was let in is saved even if its sender leaves. Slices are never refused, since they have
crossed the link. With the Python client, an overload of 13,060 frames led to 23 requests that were given up, and none that found its frame saved already.

A store sees only a share of a scan's frames, so counting them cannot show that a detector is too fast. Their indexes can.

## What failed

A simulated bottleneck (`tests/store/test_gate.py`) found the first three, and real runs the others.

1. Scaling the window by the target over the delay overshot, since the delay belongs to an earlier window.
2. On a path that takes 0.2 s even when empty, the window shrank to three frames and the later scan got a tenth of its
   rate. The target is now at least 1.5 times the delay at the smallest window.
3. One stall of 2 s was then taken for that delay, and left a queue of 3 s. Two rounds must now agree.
4. On a throttled disk, later scans shrank the window until the first one waited too, 0.9 to 1.8 s at p99. It now has a second
   window while others compete. The delay that it adds also makes other stores' later scans give way.
5. A target of 0.12 s looked best on that disk, and lost throughput on a noisy machine. Delays that had nothing to do with the
   load shrank the window, and smaller parcels cost more for each frame.
6. Order alone did not protect a fast scan. With 128 connections and 0.25 s a frame, a detector cannot send more than 500 a
   second, however early they are let in. Later scans now get a quarter of the window while an earlier one is behind its
   rate with many frames under way. A first scan of 800 frames a second on a disk of 100 MB/s went from 2.4 s at p99 to 0.5,
   and all three scans together took 9.3 s, against 9.2.

| Target | First scan's p99 on the slow disk | p99 of all at 5,000 small frames a second |
|---|---|---|
| No window | 6.1 s (0.4.0) | 0.17 and 0.27 s |
| 0.12 s | 0.30 s | 0.50 and 2.1 s |
| 0.3 s | 0.73 s | 0.18 to 0.22 s |
| **0.25 s** | 0.68 and 0.85 s | 0.19 to 0.68 s, at a load of 80 to 110 |

## Result

A scan of 100 frames a second, and 3 s later one of 2,000, both of 160 x 256, on four workers. The machine's load was 70 to 90.

| | 0.4.0 | Now |
|---|---|---|
| First scan: tail; p99 of acknowledgements | 2.05 s; 1.84 s | 0.57 to 0.81 s; 0.10 to 0.23 s |
| Second scan: tail | 13.3 s | 0.4 to 3.0 s |
| Stores' core-seconds | 43 | 15 to 18 |

The order has a price. Later scans' frames also wait for earlier scans' slices, so on the slow disk the last scan's frames were all saved
after 19 s, and not 12.

It did not cure the shift with scarce stores. At 60% of a throttled disk, acknowledgements took 3.6 s at p99 before scans
yielded to one that is behind, and 3.7 s after. The worst tail went from 4.9 to 9.9 s, in one run each on a busy machine.
Whether the disk, the starved cores or the window is the limit at that peak has not been measured.
