# Workers keep their bands

## The problem

A re-run of the Kestrel scan took 21.9 s at full size. Of that, 18 s were the link carrying the same rows of the same frames to the workers that had dropped them seconds before.
Each job also kept its own frames for a second pass, which nothing else could use.

## The design

One cache sits under every fetch. A band is found by its scan, slot, digest and rows. Rows are packed and checksummed one by one, so any rows can be cut from a band or joined from several, and are checked on the way out.

| Question | Chosen | What lost, and why |
|---|---|---|
| Whose memory? | What running jobs leave of the sums' and the staging memory, up to 1 GB a core | A share of its own would have shrunk the sums' for a gain that nothing may count on |
| How does a worker learn of a deletion? | Each report names its kept scans, and the orders name those that are gone | A list of recent deletions misses a worker that was away, and dies with the leader. The cost is a bound of 24 scans |
| How does the leader learn who has what? | The same reports, with ranges of rows | Remembering the scan's leases does not survive a takeover, an eviction or a restart |
| What about the link's windows? | Kept frames have a stage of their own, and do not count as waiting | Through the usual stage they would wait for a window, and hold one that later scans could use |
| Who gets a re-run's rows? | Each keeper, up to a common finishing time | All to the keepers: two workers that had a small scan to themselves would take longer than the link |

The last column is reasoning. Only the chosen designs were built.

## What it gains

This is a 64th of the ordinary scan: 32 rows on one worker of two cores, with a link of 15.6 MB/s, TLS and data in memory. They are single runs on a machine that was overloaded by half, where a core had about half its speed.

```sh
python -m benchmarks.tail --data-in /dev/shm --rows 32 --columns 2048 --angles 3000 --workers 1 --worker-cores 2 --stores 2 \
    --link-mb-s 15.6 --tls --deadline-s 600 --ordinary --off-middle 20 --rerun
```

| | Re-run, s | Fetched, MB | The slices' time on the link, s |
|---|---|---|---|
| No cache, `tolerance` 1e-4 | 18.1 | 257 | 8.7 |
| Cache, `tolerance` 1e-4 | 10.6 | 0 | 8.7 |
| Cache, rounding by the noise | 5.5, 5.6, 6.7 | 0 | 3.9 |

**A re-run is now as slow as its slices' way back**, plus the time to the first of them, which was 1.5 to 1.8 s here. So 5 s is out of reach at 1e-4, and needs the first slice within a second by default.
For that, a re-run's first task is spread over all of a worker's cores. Four rows took 0.88 s on one core, and eight took 1.28. That gain was lost in the noise of the cluster's runs.

With one worker, these runs show nothing of the dealing. Tests show that with 64, and after a takeover.

## At full size

One run, with rounding by the noise, took **10.9 s** in place of 21.9, and fetched 0.6 GB in place of 18. The rest of that time went like this:

| Part | Seconds | Why |
|---|---|---|
| Until the workers began | About 2 | The leader was busy, just after the scan's end. What with is not known in full |
| Summing and returning | 6.2 | The cores are the limit there. Adding 32 rows took a worker 3.3 s, against 2.5 in the live scan, since bundles of 8 cost more than those of 16 |
| Two slow workers' last tasks, and backups of one | About 2.5 | A backup has no kept frames |

Keepers then got their rows task by task, so every round of scheduling shared out the rest again. Under the profiler that took the leader 0.17 s a round.
They now get all of theirs at once, and the later rounds take 0.01 s. That was not run at full size.

### The second run

It took **9.3 s**, and fetched nothing. The workers began after 0.7 s, so the leader's wait had gone. The link was never full: 3.9 GB came back, since a known centre gives smaller slices.
**The cores were the limit, and unevenly.** A worker had the 8 to 48 rows of the live scan, and took 0.25 CPU seconds for each. The first ended after 3.6 s, the median one after 6.2 and the last after 8.7.

Nobody shed a row, for two reasons. A keeper need not end before the slices could have returned, and those were taken at their size for 1e-4, or 12 s. And a speed that was wrong at the start stayed in the plan, since all rows were leased at once.

These are the leader's real decisions for 64 modelled workers, with 16 to 48 kept rows each, speeds that differ by a fifth, and true speeds that are off those by a further 15%. They are three seeds, and the median worker takes about 4.8 s.

| | Until the last slice, s | Rows that were fetched |
|---|---|---|
| Before | 9.8, 8.9, 9.2 | 32 to 48 |
| Slices at their usual size under rounding by the noise | 7.7, 7.5, 8.5 | About 105 |
| **And task by task again** | **6.2, 6.0, 6.0** | About 190 |

The rounds took the leader 0.01 s each in all three, so leasing all at once had bought nothing that lasts. At 1e-4 the link is the limit, at 8.7 s, and none of this matters.

Two like workers have nothing to even out. On an overloaded machine their re-run took 7.1, 13.2 and 9.7 s before, and 13.8, 15.1 and 8.0 after, which follows the load. So **only the model shows this gain**.

**5 s is not expected at full size.** On one core, 1, 2, 4, 8 and 16 rows take 0.27, 0.43, 0.73, 1.1 and 1.9 s to add, and 0.05 s each to close. Small bundles fill the link early, but cost more, and the link takes 3.9 s for all.

| Bundles of a core, derived | On quick cores, s | On cores that take 1.4 times as long |
|---|---|---|
| 4, 8 and 4, as now | 5.2 | 5.9 |
| Four of 4 | 4.9 | 6.3 |
| Two of 8 | 5.2 | 6.1 |
| One of 16 | 6.0 | 6.9 |
| One of 16, whose sectors set out at once | 5.8, since they are larger | 5.9 |

So the order stays, and only a cheaper small bundle would help. A short cut for a band that one shelf holds took its look-up from 18 µs to 13, or 0.06 s a worker, and was left out.

## A wrong guess

We expected the cache to be invisible to the tests. But those that damage or hide stored frames, and then re-run the scan, could then pass without reading them, and one failed. They now run with no cache, and three of the fault runs are made both ways.
