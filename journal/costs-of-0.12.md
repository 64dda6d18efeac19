# What the first fixes of 0.12.0 cost

An ordinary scan's tail is unchanged. Shifts with ring removal, steps, a fast series' worst volume and the opening of a scan are slower.
Two of these waits are by design: [true rings](bugs/engine/ring-removal-ate-shifted-walls.md) need the centre, and [a new scan](bugs/recovery/restore-forgets-reruns-and-empty-scans.md) is written to two stores. None was profiled.

| Case | Figure | fa44c2a7 | 2fe85918 |
|---|---|---|---|
| An eighth, ordinary | Tail, s | 1.25, 1.32, 1.14 | 1.30, 1.21, 1.25 |
| | First look, s | 0.55, 0.48, 0.47 | 0.49, 0.43, 0.55 |
| | Workers' CPU, s | 60.2, 56.5, 54.6 | 58.9, 54.7, 58.6 |
| | Stores' CPU, s | 47.1, 31.2, 30.7 | 32.5, 29.4, 32.2 |
| | Coordinators' CPU, s | 4.0, 4.3, 4.2 | 5.0, 4.3, 5.0 |
| | Ledger's CPU, s | 18.3, 21.2, 21.1 | 22.8, 20.3, 22.4 |
| Shifts and rings, centre searched | Tail, s | 3.62, 3.50, 3.60 | **6.17, 5.99, 6.15** |
| | First look, s | 2.75, 2.64, 2.82 | **5.55, 5.26, 5.53** |
| | Workers' CPU, s | 14.8, 14.9, 14.5 | 14.4, 14.0, 14.3 |
| Shifts and rings, centre given | Tail, s | 3.04, 3.01, 3.15 | **3.59, 3.55, 3.76** |
| | First look, s | 2.14, 2.12, 2.36 | 2.80, 2.30, 2.88 |
| | Workers' CPU, s | 12.6, 12.1, 12.4 | **14.2, 13.2, 14.6** |
| Helix and rings, centre searched | Tail, s | 3.59, 3.74, 3.72 | 3.84, 3.75, 3.86 |
| | First look, s | 2.20, 2.34, 2.38 | 2.40, 2.27, 2.23 |
| | Workers' CPU, s | 14.6, 14.2, 14.4 | 15.4, 14.4, 15.0 |
| Series, 200 volumes a second for 15 s | Volumes a second, until complete | 188.6, 187.8, 188.0 | 187.5, 186.9, 186.3 |
| | Median tail, s | 0.21, 0.16, 0.20 | 0.25, 0.21, 0.23 |
| | p99 tail, s | 0.33, 0.33, 0.36 | 0.47, 0.42, 0.36 |
| | Worst tail, s | 0.35, 0.36, 0.42 | **0.50, 0.47, 0.55** |
| | Acknowledgement p99, s | 0.106, 0.095, 0.136 | 0.188, 0.100, 0.133 |
| Steps, small shape, sum of all nine | `reconstruct`, s | 7.89, 7.90, 8.26 | **8.78, 8.58, 9.09** |
| | `submit`, s | 10.30, 9.95, 10.41 | 11.14, 10.52, 10.90 |
| | Client, s | 2.57, 2.64, 2.98 | 2.91, 2.83, 3.08 |
| | HTTP, s | 3.13, 3.25, 3.61 | 3.65, 3.58, 3.61 |
| | Re-run, s | 1.74, 1.66, 1.71 | 1.70, 1.63, 1.82 |
| Opening a tiny scan, 50 times | Median, ms | 12.4, 12.3, 11.4 | **22.7, 19.6, 19.7** |
| | Worst, ms | 22.6, 18.2, 18.0 | **33.0, 27.6, 36.2** |

These are all the runs. Bold marks the clearest losses, whose ranges do not overlap. Nothing failed or was refused, and no checked slice was wrong:
8 slices of each scan, 20 volumes of each series, and every slice of the steps. The large shape of the steps was not run.

## The method

One otherwise idle virtual machine had 32 cores and 128 GiB. The commits took turns, with no warm-up, and its host held up the very first run a little.
[The eighth](../benchmarks/README.md#the-tail-on-one-machine) ran alone. The others then ran side by side, on cores of their own.

| Case | Cores | Command |
|---|---|---|
| Corrections | 6 each | `benchmarks.tail --data-in /dev/shm --rows 128 --columns 1024 --angles 1200 --workers 2 --worker-cores 2 --deadline-s 600 --ordinary --check-one-in 16`, with `--correct shifts`, that and `--give-center`, or `--correct helix --turn-deg 360` |
| Series | 8 | `benchmarks.series --seconds 15` |
| Steps | 4 | `benchmarks.steps --shapes small --repeats 1 --data-in /dev/shm` |
| Opening | 2 | `Client.open` of 50 tiny scans, on a local cluster in memory. Each was deleted, 0.1 s before the next |
