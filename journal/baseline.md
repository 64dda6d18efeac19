# The baseline

*Later:* [rounding](kestrel-tail.md#going-below-the-links-floor) took the tail below the floor that is described here.

**b05c6ae** is the first commit that takes a streamed scan to final slices, through separate processes, sockets and disks. It
already staged and computed during the scan, with the float back-projection. It has no benchmark of its own: copy
`benchmarks/` from a later commit into its checkout. Every slice matched that commit's own reference in every run.

## Full size, on separate machines

`python -m benchmarks.machines` under `tier`, in turn with the current code: the figures are with [those of the early releases](full-size-before-0.5.md).
The first version was already at the link's floor for this case, and later work could shorten it by only 0.4 s on quick machines: 24.2, 24.2 and
23.9 s against 23.5, 23.8 and 23.6. On slow ones it falls behind, and repeats up to 93% of its work. The gains
since are in acknowledgements, the first look, CPU, the cold tail and faults. A single early run, on four-core workers, had
given 23.7 s and a first look of 1.7 s, and so hid how much its first look varies.

## An eighth of the scan with flats last, on one machine

```
python -m benchmarks.tail --data-in /dev/shm --rows 256 --columns 2048 --angles 3000 --workers 8 --worker-cores 3 \
    --stores 4 --link-mb-s 125 --flats-last --seed 7
```

On an otherwise idle 32-core AMD EPYC virtual machine, with the data in RAM and the link capped by the relay. The two commits
ran in turn, three times each. Lost share is left out for the later commit, which is bound by the link and not by computing.

| Commit | Tail, s | First look, s | Lost share | Workers' CPU, s |
|---|---|---|---|---|
| b05c6ae | 36.3, 34.0, 36.2 | 14.9, 12.8, 14.1 | 26%, 26%, 24% | 698, 667, 724 |
| 3b110b4 | 24.3, 24.3, 24.4 | 2.8, 2.0, 3.0 | | 67, 63, 65 |

The baseline's kernel took 0.62 core-seconds a Kestrel slice alone on one AVX-512 core. Here, on 24 busy cores, it took about 2.5.

## From outside, against 0.9.0

The benchmarks no longer run in that checkout, since they import too much of the package. `experiments/any_release.py` needs only the command and HTTP, so it times any version.
[The earlier figures](earlier-figures.md#090-against-earlier-releases-scaled) have its figures: 29 s for b05c6ae, 4.6 for 0.8.0 and 1.2 for 0.9.0.
