# The figures of 0.11.0 on one machine

These are all the runs, in their order. Bold figures miss their target.

- The whole scan on one server is hardly quicker than at 00e9ef5e, and takes 7% less CPU, not half. Its workers need nearly twice the memory.
- On an eighth, the ordinary tail fell from 2.1 s to 1.3, and the first look from 1.8 to 0.5. Rounding by the noise halves the bytes, but gains under 0.1 s of that tail.
- Shifts and helices cost little in a plain scan. With closing flats they now wait for those, and their tails are 8 to 10 s. So does beam hardening, with 5.6 s.
- Exports, cold views and a large `reconstruct` are quicker. Short commands take about 0.1 s longer, and a large sweep 0.3 s. The cause was not looked for.
- The facility's benchmark ends at 1.3 GB/s, and not at 2.5. Even at 1.3 the leader uses 0.8 of a core.

Not measured: a half acquisition on one server, AVX-512, a file of 2048 cubed, ducc0, views of a whole Kestrel volume or by many viewers, previews of a running scan, a small scan beside a streaming one, 2,000 workers, and a series under load.

## Method

The machine has 32 virtual AMD EPYC cores, no AVX-512, 128 GiB, nothing else on it (the host has other tenants). Data in /dev/shm. No warm-up.
"Old" is 00e9ef5e; each old run came just before the new one in its place. Every checked slice was right, unless said.

## One machine

"New" is 68b236d1.

T = `python -m benchmarks.tail --data-in /dev/shm --columns 2048 --angles 3000 --workers 4 --stores 4 --coordinators 3 --tls --deadline-s 600 --check-one-in 32`

Whole scan: `T --rows 2048 --ordinary --off-middle 20 --memory-gb 27 --free-frames --node-cores 24 --worker-cores 6 --worker-memory-mb 20000`

| | Target | Old | New |
|---|---|---|---|
| Tail, s | 3.5 | 16.37, 8.60, 9.02 | **8.86, 8.14, 7.73** |
| First look, s | 0.7 | 3.10, 2.78, 2.45 | **2.28, 2.67, 2.86** |
| Acknowledgements at p99, s | | 3.81, 0.80, 0.77 | 1.23, 0.97, 0.94 |
| The backlog grew by, s | 0 | not (but 210 frames), 0.28, 0.34 | **0.49, 0.42, 0.46** (at most 98 frames) |
| Core-seconds of all nodes | half | 946, 724, 725 | **700, 670, 652** |
| Workers | 230 | 586, 459, 465 | **459, 446, 433** |
| Stores | 130 | 324, 235, 228 | **211, 194, 190** |
| GB returned | 6 | 11.1, 12.4, 12.4 | 5.86 each |
| Largest worker, GB | | 5.4, 4.8, 4.1 | 8.4, 8.2, 8.2 |

The first old run was the fresh machine's first run, and is an outlier. Against the other two: CPU 7% less, tail 0.6 s shorter, first look the same, acknowledgements worse.

Quarter scan: `T --rows 512 --fps 400 --memory-gb 14 --worker-cores 5 --worker-memory-mb 8000 --read-volume`

| | Target | Old | New |
|---|---|---|---|
| Tail, s | | 2.91, 2.51, 2.60 | 2.01, 2.38, 2.00 |
| First look, s | | 2.41, 2.11, 2.31 | 1.44, 1.48, 1.46 |
| In hand, s | | 5.23, 5.31, 5.54 | 3.32, 3.82, 3.33 |
| In hand after the tail, s | 1 | 2.32, 2.80, 2.94 | **1.31, 1.44, 1.33** |
| Acknowledgements at p99, s | | 0.89, 0.75, 0.76 | 0.97, 1.07, 0.84 |
| Core-seconds of all nodes | | 177, 175, 177 | 154, 163, 153 |

The backlog grew in all six runs, by 0.3 to 0.5 s.

## The eighth

"New" is 68b236d1.

E = `taskset -c 0-23 python -m benchmarks.tail --data-in /dev/shm --rows 256 --columns 2048 --angles 3000 --workers 8 --worker-cores 2 --reserve-mb 800 --link-mb-s 125 --stores 4 --coordinators 3 --tls --deadline-s 600 --check-one-in 32`

All have `--ordinary --off-middle 20`. `benchmarks.small_scans` ran on the other eight cores during the first new cases.

| Case | Tail, s | First look, s | Acknowledgements at p99, ms | MB returned | Workers' core-s | Stores' |
|---|---|---|---|---|---|---|
| Old, default (1e-4) | 2.16, 2.05, 2.05 | 1.79, 1.83, 1.74 | 117, 79, 68 | 1,548 | 74, 64, 58 | 60, 34, 32 |
| New, default | 1.26, 1.21, 1.32 | 0.52, 0.50, 0.50 | 79, 83, 84 | 732 | 57, 56, 60 | 31, 32, 33 |
| New, `--tolerance 1e-4` | 1.27, 1.41, 1.33 | 0.54, 0.49, 0.55 | 74, 70, 83 | 1,551 | 59, 60, 64 | 35, 35, 38 |
| New, `--turn-deg 360` | 1.96, 1.71, 1.68 | 0.58, 0.51, 0.54 | 98, 81, 74 | 1,426 | 82, 77, 76 | 40, 36, 35 |
| `--correct hardening`, before ee39a7b4, so no longer true | 1.29, 1.38, 1.07 | 0.57, 0.49, 0.43 | 82, 70, 68 | 742 | 65, 61, 58 | 34, 29, 30 |
| `--correct helix --turn-deg 360`, before 0aafbf6a, so no longer true | 3.36, 3.30, 3.19 | 1.32, 1.29, 1.12 | 74, 64, 73 | 1,079 | 94, 89, 88 | 38, 35, 35 |

Earlier runs, of 03b0dd3e: ordinary 1.23, 1.28, 1.21; lens 1.47, 1.49, 1.39; sorting **8.05, 7.80, 7.55**; shifts 4.01, 3.46, 3.74 (before 0aafbf6a).

`taskset -c 24-31 python -m benchmarks.small_scans` (new only; four scans of 0.35 s of work behind one of 16 s, on three capped workers). No benchmark puts a small scan beside the eighth.
Small tails, s: 0.87, 0.96, 0.73, **8.74**; 0.66, 0.67, 0.73, **8.76**; 0.80, 0.79, 0.72, **8.71**. The large one took 16.2 s alone and 17.3 beside them, each time.
So the fourth always waits for the large one. That fits the rule that a scan loses at most 2 s by the forecast, but the cause was not checked.

## Series, the scaled scan, daily commands and views

"New" is ec66b7c6.

Alone on 32 cores: `python -m benchmarks.series --rows 12 --columns 96 --window 120 --stride 120 --fps 24000 --workers 12 --stores 6 --senders 2 --seconds 15` (200 volumes a second offered)

| | Target | Old | New |
|---|---|---|---|
| The leader's cores | 0.3 | 0.96, 0.94, 0.95 | **0.82, 0.80, 0.80** |
| Tails at the median, s | | 1.06, 0.73, 0.77 | 0.62, 0.45, 0.49 |
| At p99 | | 2.67, 1.16, 1.22 | 1.14, 0.87, 0.98 |
| Worst | | 3.21, 1.21, 1.27 | 1.28, 0.92, 1.64 |
| Volumes a second, until the series was complete | | 145, 158, 158 | 163, 163, 156 |
| Workers' cores | | 5.3, 4.9, 5.0 | 6.0, 5.7, 5.9 |

The rest ran in three lanes side by side, each on its own cores.

Scaled scan, 8 cores: `PYTHONPATH=../shared python experiments/any_release.py plain`. Tail, s: old 1.17, 1.16, 1.18; new 0.75, 0.68, 0.72.

Then on those 8 cores: `python -m benchmarks.series --rows 128 --columns 512 --window 300 --stride 300 --fps 300 --batch 1 --seconds 10 --checked 3`.
Median tails, s: old 0.29, 0.33, 0.31; new **0.33, 0.36, 0.33**. Worst: old 0.40, 0.41, 0.40; new 0.45, 0.48, 0.40.

12 cores: `python experiments/everyday.py 64x256x200 512x1024x900` (rows x columns x angles; seconds of the whole command, with its start; results are not compared)

| Command | Small: old | New | Large: old | New |
|---|---|---|---|---|
| `reconstruct` | 1.30, 1.22, 1.35 | **1.37, 1.61, 1.41** | 13.80, 9.19, 9.49 | 6.03, 6.65, 6.52 |
| `submit` | 2.20, 1.98, 1.82 | 1.84, 2.20, 1.99 | 7.78, 5.13, 5.88 | 5.59, 6.00, 5.80 |
| `preview`, the overview | 0.85, 0.75, 0.76 | **0.80, 0.90, 0.87** | 1.24, 1.23, 1.36 | 1.17, 1.57, 1.29 |
| `preview --row` | 0.85, 0.67, 0.64 | 0.72, 0.71, 0.77 | 0.69, 0.67, 0.68 | **0.74, 1.10, 0.80** |
| `sweep` | 1.87, 1.63, 1.29 | 1.60, 1.63, 1.70 | 2.76, 2.60, 2.51 | **2.72, 2.89, 2.89** |
| `export` to HDF5 | 1.47, 1.10, 1.25 | 1.15, 1.02, 1.08 | 5.36, 4.65, 4.72 | 4.03, 4.26, 4.30 |
| To Zarr | 1.59, 1.16, 1.26 | 1.01, 1.03, 1.03 | 4.91, 4.30, 3.93 | 3.82, 3.67, 3.44 |
| To TIFF | 1.59, 1.12, 0.95 | 1.05, 1.13, 1.26 | 4.27, 4.48, 4.57 | 3.81, 4.21, 3.85 |

Bold: the new median is above all three old runs. The previews are of a finished scan.

12 cores: `python -m benchmarks.viewers --rows 256 --angles 500 --viewers 0 --repeats 1 --data-in /dev/shm` (256 x 2048 x 2048)

| Seconds | Old | New |
|---|---|---|
| Three cuts by Zarr, just final | 1.95, 1.78, 1.49 | 2.45, 1.12, 1.07 |
| The same, cold | 1.82, 1.81, 1.49 | 1.63, 0.96, 1.04 |
| A vertical cut by region, cold | 2.63, 1.67, 1.39 | 1.62, 1.17, 1.08 |
| A warm window by region, median of three | 0.05, 0.04, 0.06 | 0.04, 0.05, 0.06 |
| By Zarr | 0.52, 0.44, 0.48 | 0.45, 0.49, 0.47 |
| A warm block by region | 1.00, 0.64, 0.61 | 0.63, 0.63, 0.65 |
| By Zarr | 0.96, 0.70, 0.70 | 0.75, 0.78, 0.78 |

## The first version, and shifts and helices after 0aafbf6a

"New" is 0859fd8c.

The scaled scan as above, on 8 cores. Tail, s: b05c6ae 29.09, 29.48, 32.91; new, in turn with it, 0.78, 0.74, 0.75.

On the other 24 cores, `E --off-middle 20` with:

| Flags | Tail, s | First look, s | Workers' core-s |
|---|---|---|---|
| `--ordinary --correct shifts` | **9.11, 10.31, 9.90** | 4.80, 5.93, 5.48 | 99, 118, 112 |
| `--ordinary --correct helix --turn-deg 360` | **8.45, 8.60, 8.24** | 4.28, 4.20, 4.01 | 105, 108, 99 |
| `--correct shifts` (plain: centre given, flats first, no rings) | 0.70, 0.76, 0.69 | 0.35, 0.38, 0.48 | 86, 76, 76 |
| `--correct helix --turn-deg 360` (plain) | 0.62, 0.62, 0.59 | 0.23, 0.18, 0.17 | 51, 55, 55 |

The target is the ordinary tail and 1 s. Not run: a plain eighth without a correction, and rings and a search without closing flats.

## The facility

"New" is 37c6ab1f; the old release was not run.

The leader's cores with 100 stores and 1,000 idle workers (the cluster of `benchmarks.facility`, 10 s of its process's CPU, from 5 s after it was ready): **0.37, 0.37, 0.33**, against 0.2. A standby takes 0.05.

`python -m benchmarks.facility --beamlines SHARE --lose-rack-at-s AT --timeout-s 62`. The share was halved until a run ended, so rates between these were not tried.

| Share | Stands for | Rack lost | Worst scan's tail, s | Worst volume's | Acknowledgements at p99, s | The leader's cores (busiest 5 s) |
|---|---|---|---|---|---|---|
| 0.5 | About 5 GB/s | No | **Did not end**: "This coordinator has probably lost the lead" for 60 s | | | |
| 0.25 | About 2.5 GB/s | No | **Did not end**: a scan had 246 of 256 slices 62 s after its last frame, so it was late | | | |
| 0.125 | 1.3 GB/s, on 164 busy workers | No | 3.8 | 3.4 | 1.0 | **0.79** (0.99) |
| 0.125 | The same, on 157 to 170 | At 20 s | **11.2, 14.2**, 8.3 | **9.7**, 5.4, **13.7** | **7.1, 5.8, 6.2** | 0.81, 0.79, 0.78 |

Targets after the loss: the calm tail and 5 s; 3 s. In the four runs that ended, no scan missed its deadline of 60 s, all 5,290 checked slices were right, and the machine's cores were never saturated.
0.9.0 ended a differently made benchmark of 2.4 GB/s. Whether this release does was not tried.

## Phase retrieval, a half acquisition, and beam hardening after ee39a7b4

"New" is 7f5d33db; the old release was not run.

| Case | Target, s | Tail, s | First look, s | Acknowledgements at p99, s | Workers' core-s | Stores' |
|---|---|---|---|---|---|---|
| The whole scan with `--paganin 55` | 6 | **21.29, 10.40, 8.45** | 13.40, 3.05, 4.00 | 9.42, 1.18, 1.15 | 758, 598, 612 | 283, 203, 198 |
| `E --ordinary --off-middle 20 --correct hardening` | The ordinary tail and 1 | **5.70, 5.46, 5.62** | 1.36, 1.60, 1.69 | 0.06 | 75, 73, 76 | 29, 30, 30 |

The first phase run was the fresh machine's first. The backlog grew in all three, by 4.0, 0.4 and 0.6 s.

The whole scan with `--turn-deg 360 --off-middle 900`, a half acquisition, was **refused** in its one run: "The stores have room for 49.9 GB, and 74 GB are needed."
So that needs more memory for the data, or a disk. Its tail on one server was not measured.
