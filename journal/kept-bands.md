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

## A wrong guess

We expected the cache to be invisible to the tests. But those that damage or hide stored frames, and then re-run the scan, could then pass without reading them, and one failed. They now run with no cache.
