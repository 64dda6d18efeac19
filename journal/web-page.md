# What the web page asks of the cluster

A slice is 16 MB and a volume 34 GB, and a preview costs its worker an inversion. The page had to show all three without
adding to the tail. Timings are from a machine of 32 cores under other load (9 to 30), with slices of 2,048 columns.

## Reducing

| Block means, to 256 and to 1,024 pixels a side | Time |
|---|---|
| Pillow's `reduce` (chosen: one call, and it handles odd sizes) | 1.8 and 2.9 ms |
| `reshape` and `mean`, for even sizes only | 8.2 and 26 ms |
| `numpy.add.reduceat` twice | 24 and 25 ms |

A store needs about 20 ms for a reduced slice, of which unpacking is 4. The guess was that `numpy.load` wasted the rest,
but `frombuffer` took 25 to 30 ms against 19 to 25, and filling one array 16 to 19. The plain version stayed, behind a cache.

## The vertical cuts

| Option (`python -m experiments.cut_lines`) | A row costs | Moving a cut |
|---|---|---|
| The page keeps 256 reduced slices (chosen) | 20 ms and 262 kB, once for all pages | Free, so it follows the slider |
| The store reads two lines | 4.2 ms and 16 kB | 256 requests and 1.1 s of the stores each time |

Lines are cheaper until the fifth move, and would be at full resolution. But people drag a cut through the sample, and
lines would need a second path through the workers to be live. In Chromium the first slice took 0.12 s, cuts of 16 rows 1 s
and all 256 rows 12 s, one request at a time. The next row took 0.11 s, and full resolution 0.18 s.

Live cuts began as 15 single previews. They now take the overview at 64 rows, and rest for as long as those rows would have taken at
the old rate. The one after the last frame is new work, of at most 64 inversions unless rows come late, and its cost to the tail is not measured.
The overview's rows need not be among the 256 that are gathered, so at first a tall scan's cuts would have stayed partial for ever.

## Previews and the tail

`benchmarks.watching` streams scans in turn with and without six pages. When the link is the limit they took 205 previews
(172 MB) during the scan, and the tail was 7.55 to 7.59 s either way. When computing is the limit, a preview takes time that
the worker does not get back. The page sees that from previews that trail the saved frames, and slows down: 80 to 84 previews,
and a tail of 11.41 to 11.58 s against 11.17 to 11.21. The 2% is the price of showing anything on four saturated cores.

## Failing over

A page that calls only its own origin dies with that coordinator, although a standby leads a second later. So it gets the
list of coordinators, and every node allows any origin. That gives nothing away, as no request goes by cookies. The same
list and the stores make up the policy's `connect-src`, at the price of a reload after nodes are added.
