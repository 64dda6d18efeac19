# Beside many slow detectors, each acceptance held up the leader

**Found by** seeds 1, 3 and 4 of `python -m checker campaign`, on three or four crowded cores.

**How it showed.** While the greedy group had its 100 scans open, half of all requests timed out, and repair was not seen to finish within 60 s.
Half of the leader's time went into admission's forecasts.

**Cause.** [The queue's rule](../../one-queue.md) lets a short scan pass each of those, and made about ten forecasts for every step.
On the pure core, an acceptance took 420 to 620 ms, where 00e9ef5e took 15 to 230.

**Fix.** A scan passes a sender without those forecasts, if it would end and all the queue's work could be done four times over before that one's last frame.
Memory and the stores are still looked at. An acceptance now takes 45 to 125 ms.

In random queues, 1,384 scans that took this short cut were also placed the long way, and each got the same place and charges.
The first version differed in 8 of 2,359. It read when the other's frames end from two outlooks, and a third could be newer and know that they had all come.

**Left.** On four crowded cores, seed 4 then passed, but [seeds 1 and 3 still failed](../../outside-checks-0.11.md#fault-seeds).

**Test.** `test_a_short_scan_passes_many_slow_detectors_with_few_forecasts` in `tests/coordinator/test_queueing.py`.
