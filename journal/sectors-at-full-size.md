# Sectors at full size

## The question

On one machine of 32 cores, an eighth of the Kestrel scan behind an eighth of the link has a tail of 1.1 s when plain, and 2.3 s when ordinary.
That machine cannot run the whole scan as 64 workers would: it needs about 1,000 core-seconds in 30 s there, so its tail only shows the lack of cores.

**Do those tails hold with 64 workers on machines of their own, and if not, which step grows?** Three things exist only at that size: every worker fetches the last frames from many stores,
one worker's centre has to reach 63 others, and the slowest of 64 unequal machines sets the tail.

The layout is that of [the manual](../docs/performance.md#method), since the targets are stated for it. A few runs are enough to see which step is long. The comparison in turn with 0.8.0 waits until the tuning is done.

## State

It has not been run. `python -m experiments.rehearse benchmarks.machines` gave right slices for a small ordinary scan on loopback, so the scripts work.
The runs on one machine already miss the CPU target by a factor of two, so that tuning comes first whatever the answer is.
