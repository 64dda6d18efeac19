# Getting the Kestrel scan's tail down

The `tier` tail is the link's time for the slices. It stayed at 24 s until [slices were rounded](#going-below-the-links-floor),
which we first decided against. The sections before that one are about unrounded slices on 108 machines.

The first full-size run gave 24.1 s under `tier`, against a link floor of 23.7 s, and 4.8 s under `nodes`. So the design
needed no change. The work was in what that run and the later ones showed beside the tail. Each figure here is one run;
the current ones are in `docs/performance.md`, and [series-and-stragglers](series-and-stragglers.md) continues the story.

## Frames took 0.4 s to acknowledge

p99 was 0.85 s against a target of 0.5 s, although one raw stream carried a frame in 0.035 s.

| Guess | Test | Result |
|---|---|---|
| Idle connections restart slowly under BBR | The same run with CUBIC | The median store still took 0.32 s. Wrong |
| One stage is slow | Timing each stage in three stores | Receiving 110 ms, packing 40, copying 100, ledger 17: all but the ledger about four times too slow |
| Several frames are at one store at once | Reading the client | Right. Every sender took the stores in the same order, so eight consecutive frames went to one store |

With a random order for each sender, p50 fell from 0.35 to 0.13 s and p99 from 0.69 to 0.33 s. We had been about to
forward frames while they were still arriving, which would have been far more code.

## Shares by speed were worse than even shares

Rows were dealt in proportion to measured speed. With the Fourier engine a worker computes for 3% of the scan, so its speed
hardly matters, and the measurements are noisy. The largest worker held 2.0 GB. Dealing now evens out the time at which
each worker would finish returning. The largest holds 1.25 GB, and the `nodes` tail went from 4.8 to 3.6 s, together
with the change above.

## An awaited slice was slow to come

Under `nodes` two runs gave a first look of 2.8 s. The likely cause was that the reader fetched from a machine that was
busy taking other workers' copies. That slice must cross the link anyway, so it now goes straight to the tier: 0.7 s.

In the first series of ten scans the first look was usually under 1.2 s, but also 2.3, 2.9 and 4.5 s. A long wait is many
short requests, and orders made between two of them let the worker send other slices beside the awaited one. A row now
stays awaited for a second longer. That was not all of it: a later run still gave 3.1 s. A worker has two tasks, and when
the other one finishes first, three of its slices are already on their way. They now wait for a task that holds an awaited
row and is within two chunks of its end. Both causes were inferred from the code, and not seen in a trace.

## Heartbeats drowned in the link's queue

In that series healthy workers lost 31 leases. Each had up to 4 MB in flight on each of several connections, against a share
of 15 MB/s, and its heartbeats waited behind that. A longer lease would have slowed every real recovery. Instead,
connections behind the link get a 0.5 MB send buffer.

## A slow worker was never backed up

A worker that turned ten times slower 3 s before the end added 7.6 s under `nodes`. Its remaining computing was too small
to look late, and each slice that it did publish put off its due time. Workers are now also compared by their pace of
publishing, once the scan waits for little else.

## Going below the link's floor

Lossless packing of float32 is near its limit. The bytes of a noisy slice have an entropy of 0.644 of its size, taken one byte
plane at a time. Bitshuffle with LZ4 reaches 0.685 in 22 ms, and shuffle with zstd 0.680 in 52 ms. So the only way to a shorter
`tier` tail is for the engine to produce fewer bits.

We first turned that down, because users asked for float32 and any other system would gain the same. That was the wrong test.
Users wait for the tail whoever else could shorten it, and the bits in question are a two-thousandth of the photon noise. They
still get float32, the frames stay exact, and `tolerance` 0 gives the old bytes. **All of the gain is from sending fewer bits.**

| For one noisy slice | RMS change | Share of float32 | Link floor, s |
|---|---|---|---|
| Exact | 0 | 0.686 | 23.6 |
| 15 bits of mantissa, bitshuffle and LZ4 | 6.5e-6 | 0.484 | 16.6 |
| 12 bits | 5.2e-5 | 0.409 | 14.0 |
| 10 bits | 2.1e-4 | 0.358 | 12.3 |
| One uniform step, bitshuffle and LZ4 | 9.9e-5 | 0.325 | 11.2 |
| One uniform step, fitted prediction and zstd | 9.9e-5 | 0.259 | 8.9 |

Cutting the mantissa spends bits on pixels that happen to be near zero, although the noise is about the same everywhere.
Sending the running sum during the scan, and only a difference at the end, was rejected on paper: the last tenth of the angles
still carries a third of the noise, which saves under two bits.

### Choosing the step

A step of twice the allowed change keeps the bound on any values, but wastes 0.95 bits a pixel, or 0.8 s. Evenly spread errors
allow 3.46, and 3.9 since the corners have none. But a flat level can lie just between two steps. So the engine tries 3.85,
measures the float32 result, and falls back to 3.4 and 1.9. The measurement also covers overflow and the rounding of the product,
which we would otherwise have had to prove. It costs 4 ms a slice, with the RMS. A step that is a power of two would waste half a bit.

**We expected 1e-4 to be far below the engine's own error, and it is not.** That error is 2e-5 to 1.5e-4. With photon noise this
does not matter, since the noise was always over 200 times the rounding. But on phantoms without noise the rounding was 2.6 to 5
times the engine's error, and a dense grain raises the RMS a hundredfold without raising the noise as much. So the allowed change now
shrinks with the slice's roughness, to a tenth at most. Such slices pack well anyway: the worst went from 0.136 to 0.210, still under
any noisy one. The benchmark's scan and the real ones are not touched by this. [The table](../docs/engine.md#rounding) has the result.

### Choosing the coder

From `python -m experiments.rounding.coders`, on one core of a busy machine. Each cell is the share of float32, and the
milliseconds to pack and to unpack. Our times run from floats to a checked blob and back, and the others' only between integers.

| Coder | Benchmark, 2048 | Tooth, 640 | Pin, 160 | Noisy dense grain, 1024 |
|---|---|---|---|---|
| **Fitted prediction, zstd** | 0.259, 17 / 16 | 0.254, 2.9 / 1.5 | 0.253, 0.44 / 0.15 | 0.186, 4.5 / 4.1 |
| JPEG XL, effort 1 | 0.282, 9 / 29 | 0.277, 0.7 / 2.9 | 0.268, 0.18 / 0.29 | Too many bits |
| JPEG XL, effort 3 | 0.274, 182 / 146 | 0.267, 18 / 15 | 0.251, 1.3 / 0.95 | Too many bits |
| JPEG-LS | 0.278, 74 / 66 | 0.269, 7.5 / 6.9 | 0.255, 0.51 / 0.46 | Too many bits |
| Differences, zstd 1 | 0.288, 17 / 15 | 0.288, 2.0 / 1.4 | 0.301, 0.18 / 0.15 | 0.224, 6.7 / 4.4 |
| Differences, deflate 1 | 0.300, 53 / 35 | 0.299, 4.8 / 3.3 | 0.308, 0.27 / 0.24 | 0.221, 18 / 13 |
| Pcodec | 0.301, 77 / 8 | 0.303, 7.5 / 0.8 | 0.283, 0.60 / 0.05 | 0.224, 18 / 2.1 |
| Rice (CCSDS) | 0.313, 29 / 23 | 0.308, 2.8 / 2.2 | 0.292, 0.16 / 0.14 | 0.275, 6.7 / 6.2 |
| Bitshuffle, LZ4 | 0.325, 8 / 3 | 0.329, 0.8 / 0.3 | 0.347, 0.04 / 0.02 | 0.242, 3.0 / 1.3 |

Each 0.01 is a third of a second of the tail. JPEG XL at effort 1 was the favourite, and needs no code of ours. But it is 0.8 s
slower on the link, takes twice as long to unpack, and would need a second coder for slices of over 65,536 steps. Deflate is what
a browser can undo by itself, and costs 1.4 s. The page mostly asks for reduced pictures, so that did not count for much.

We took noise to be unpredictable, but the filter has coloured it, and the corners of its spectrum are empty. Image coders look at
three or four neighbours, and here more keep helping:

| Neighbours, with weights fitted by least squares | 1 | 4 | 7 | 12 | 24 | 40 |
|---|---|---|---|---|---|---|
| Entropy of what is left | 0.284 | 0.274 | 0.270 | 0.265 | 0.257 | 0.251 |
| zstd at level 1 | 0.285 | 0.277 | 0.274 | 0.271 | 0.266 | 0.262 |
| zstd with its smallest match table | 0.285 | 0.275 | 0.272 | 0.266 | 0.258 | 0.254 |

We stopped at 24, since zstd took 11 ms for the high bytes at 40, against 7. The prediction is 130 lines of C, and zstd does the
entropy coding. At level 1 it finds chance repeats, which cost both bytes and time. Neither numcodecs nor imagecodecs passes on
the settings that stop that, which is why we depend on `zstandard`. Slices of under 100 columns skip the fit.

### From the sum to the wire

Best of five, in CPU milliseconds for the benchmark's slice of 2048 columns. The inversion, 9 ms, comes before all of them.

| | 0.4.0 | Now, `tolerance` 0 | Now, by default |
|---|---|---|---|
| Rounding | | | 4.0 |
| Digest, packing and checksums | 20.8 | 19.2 | 15.6 |
| Copies of the pixels, only to put a header before them | 1 | 0 | 0 |
| Megabytes that TLS, the link and two stores then handle | 11.5 | 11.5 | 4.35 |
| Checking and unpacking | 6.4 | 6.9 | 15.0 |
| All the packing of a slice of 160 columns, and of 64 | 0.12, 0.03 | 0.13, 0.03 | 0.50, 0.09 |

The pixels are hashed once, and the packed bytes once. Without AVX2, packing takes 26 ms and unpacking 24.

### What it gave

These are single runs at an eighth of the size, on one 32-core machine that was busy with other work: `python -m benchmarks.tail
--data-in /dev/shm --columns 2048 --angles 3000 --read-volume --rows 256 --workers 8 --worker-cores 2 --stores 4 --link-mb-s 125`.
0.4.0 gave 23.9 to 24.1 s with it. Every slice matched the reference.

| Further flags | Tail, s | The link's time for the bytes, s | First look, s |
|---|---|---|---|
| None | 9.29 | 8.98 | 0.35 |
| `--flats-last` | 10.43 | 8.98 | 2.99 |
| `--placement nodes` | 1.39 | | 0.37 |
| `--tolerance 0` | 23.90 | 23.70 | 1.27 |

We had expected smaller slices to need another number of them under way, or other patience before hedging. They did not: the link is
idle or carries a second copy for at most 0.3 s, so both were left alone. With the flats last, the first slice waits until its
task's rows have all been summed.
