# Acknowledgements behind slow, unequal links

## The problem

At full size, on 32 stores of two cores, frames were acknowledged after 0.6 to 0.9 s at p50 and 2 to 3 s at p99. 0.8.0 had 1.1 to 1.3 s at p99.
Workers add frames in order, so each straggler stopped all 64 of them. Those machines carry 150 to 250 MB/s in both directions together, and the scan needs about 110 of each.
Their CPU, which the network's tunnels use, averaged 72% of the level at which it flattened out.

`experiments/slow_links` makes the same on one machine. It has 12 real stores, whose links carry from 37 to 74 MB/s, three senders, and stand-ins that fetch bands and return bulk in bursts.

## Options

These are seconds at p50 and p99, with `--fps 24 --slowest-mb-s 37`. **Each is one run** of about 300 frames on a busy machine, and runs that should be equal differ by a fifth or more.

| Change | All links sound | One link of 3 MB/s |
|---|---|---|
| Before | 0.60, 1.99 | 0.59, 3.15 |
| A run of frames leaves a store that is not quick (**kept**, and in all rows below) | 0.34, 0.84; 0.36, 0.90* | 0.21, 3.27 |
| Second attempts at stragglers, at 2.5 times the median | | 0.27, 2.05 |
| Those, and offers that a busy store refuses | 0.31, 0.87; 0.34, 0.88* | 0.39, 2.47 |
| A window of 256 kB for the second copies of bulk | 0.26, 0.66* | |
| That window and the second attempts | 0.30, 0.84* | |
| Second attempts that grow choosier as their budget shrinks, and a longer memory of a partner that is outrun twice (**kept**) | | 0.40, 1.74* |

A star marks runs with BBR on every connection. The others had it only between stores.

- **Runs of frames were the cause.** [They make workers' requests larger](homes.md), but a run brings one store as much as its link carries, and the copies go out on the same link. Stores that answer within 0.1 s still get runs.
- **Offers** are in `offers.patch` and `offers.py`. A caller asked up to three stores to take a body only if they had little under way. Each refusal is a round trip through two full queues, and that cost as much as the choice gained.
- **The small window** helped frames, but bursts took a tenth longer to return. Over a real round trip of 3 ms or more it would cost more, and sectors that are late lengthen the tail too.
- A request that is given up now resets its connection. The kernel used to go on sending up to 4 MB of it. That was not timed alone.

Of 0.34 s at p50, the body took 0.07, the second copy 0.18, each disk 0.005 and the ledger 0.005. The gate added nothing at p90, and 0.3 s at p99.

## Not built

- The sender could send both copies. That would about halve the time and spare the stores a sixth of their traffic, but it doubles the load on a detector's own link.
- The copy could set out while the body is still arriving, for a quarter less. Its last bytes would have to wait for the digest's check, or a store could keep wrong pixels under a right name.

## Wrong guess

A choice by each store's live load would be the main gain. Plain turns, with the least busy first, were as good.
