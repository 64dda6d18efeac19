# Closing sooner, on all of a worker's cores

## The problem

After the last frame, a two-core worker at full size closes its 32 rows for about a second, and one with 48 rows takes twice that ([measurements](where-the-time-goes.md)).
On one server the workers take 500 core-seconds for the Kestrel scan. The targets are 230, half of the closing, and a first look in 0.5 s.

## The roofline

A virtual core of the shared Xeon used here did 3.0 billion AVX-512 additions or multiplications a second, of a nominal 5.6. It read memory at 12 GB/s and wrote it at 8.5.
It got fresh pages at 2.3 GB/s, or at 0.5 if they were huge and the host had taken them back. The counts are derived, for an ordinary slice in a bundle of 16, with the wide kernel and 57 taps.

| Step | Millions of vector operations | MB through memory | Floor, ms | Measured by `perf`, ms |
|---|---|---|---|---|
| Unpacking, correcting and totalling lines | 14 | 45 | 5 | 16 |
| Their transforms | 13 | 10 | 4 | 15 |
| Spreading | 104 | 65 | 35 | 51 |
| Flattening | 44 | 35 | 15 | 33 |
| Coding, and five copies of 6 MB on the way to a socket | 5 | 60 | 6 | 22 |
| *Closing:* flats, core and residual | 20 | 30 | 7 | 25 |
| *Closing:* decoding and inverting | 27 | 85 | 9 | 34 |
| *Closing:* rounding and hashing | 4 | 50 | 5 | 8 |
| All | 231 | 380 | 86 | 204 |

The floor is the larger of the two columns' times, and the measured run had neighbours on every core. **So the bytes of a slice call for most of its cost.**
Only a narrower kernel, fewer taps or fewer samples can halve it, and the inversion alone is half of the closing.

**A wrong lead.** A worker with 32 rows seemed to spend 89 ms a slice in Python and numpy. Most of that is the report's rows and the centre search, which cost about 3 s for a scan of any height.
In the summing processes, Python and numpy take 20 ms of 220.

## What each change gained

These are ms of CPU on that busy machine, with the two versions side by side or by turns in one process. None changes a byte.

| Change | Before | After |
|---|---|---|
| **Even shares.** Rows on the busier of two cores, for a worker with 40; with 48 | 24; 32 | 20; 24 |
| **An awaited row closes alone.** From the centre to its pixels, in a bundle of 16 | 204 | 80 |
| **It does not wait for other bundles' closing flats.** Bundles before it on a core that has five, derived | 5 | 2 at most |
| Whole vectors for the late lines of small bundles: the corrections of 8 rows; of 4 | 140; 85 | 99; 74 |
| The closing flats of 16 rows: each square once when parts are matched, readings copied as bytes, totals corrected in the cache | 146 | 112 |
| Adding a lone row: its lines are stored through a transpose, and the kernel's table is aligned | 312 | 282 |

A row costs 1.15 times as much in a bundle of 8 as in one of 16, 1.45 times in one of 4, and 2.5 times alone. So shares go in steps of 4, and are made of bundles as large as can be.
The spare forks for uneven counts are gone, which halves the processes and the memory that is set aside for them.

An awaited row could also have had a sum of its own throughout the scan. That costs 2.5 slices more, and works only if the reader comes before the first frame.
Instead its low samples are copied out of the bundle at the end. The bundle later corrects that row again with the others, which costs nothing, since they share its vectors.

## What failed

- **Half the samples** (`experiments/thinned_rays.patch`). Lines are padded to 4,608 in place of 4,096, and outside the core only every other sample is spread, with the same kernel in a window of up to 9 cells.
  That is 41% fewer operations, but spreading only fell from 44 ms to 39, since a ray still crosses as many cells. All adding gained 4% with AVX-512 and 11% with AVX2, and the corrections lost 7%.
  In 22 awkward scans, the worst binned error rose from 0.012 of the noise to 0.035.
- **Asking for the next columns during an FFT** moved 2 ms of the inversion from one function to another. Writing the half-inverted grid past the caches gained nothing either.
- **Placing a ray's windows in vectors**, ahead of adding them, gained 2% for 16 rows and up to 6% for one, for 40 more lines. Widening a lone row's window to aligned vectors lost 7%.
- Passes of 2, 8 or 16 projections, building without `-fwrapv`, and rounding with AVX-512 were all within 3%.

Two more were not built. Each would save about 4% of the closing by its count of operations, and change the bytes: spreading late lines along only every fourth ray away from the seams, and spreading the core during the scan into one ring for each sample.
The rings cannot be surveyed before the closing flats, whose noise is most of what differs between two parts of a scan. [That was tried](engine-cpu.md#what-failed-or-was-not-built).
The narrow kernel stays out for [its ghosts](bugs/engine/a-30th-of-the-noise.md#a-late-centre).

## Results

**The targets are missed.** With rounding by the noise, an ordinary slice's closing fell by about a sixth, from 47 to 49 ms to about 41, by adding up the steps' gains. The report's last check still takes 90 ms of a core for each of its rows.

This is [the whole scan on one machine](../docs/performance.md#the-whole-kestrel-scan-on-one-machine), in turn, on 32 virtual EPYC cores without AVX-512. The host was busy, above all in the first pair, and the 16 slices that were checked in each run were right.
The later commit has default rounding and all other changes up to it. It also has the wide kernel, which alone costs a fifth more than 00e9ef5e's.

| | 00e9ef5e | ae876c32 | Target |
|---|---|---|---|
| Tail, s | 26.4, 13.1, 11.0 | 12.7, 9.9, 10.3 | 3.5 |
| First look, s | 6.5, 2.3, 3.4 | 3.8, 2.6, 3.0 | 0.7 |
| From the centre to the awaited slice's packing, s | 0.96, 0.50, 0.54 | 0.21, 0.39, 0.16 | |
| The last worker has added all frames, s | 20.3, 5.9, 5.9 | 9.6, 7.1, 7.6 | |
| Workers' core-seconds | 661, 492, 470 | 539, 506, 526 | 230 |
| Stores' core-seconds | 307, 233, 232 | 227, 193, 193 | 130 |

**Adding is behind by 6 s when the scan ends.** The code suggests a cause besides the CPU, which was not measured. Seats are even over all of a worker's tasks, but not within one: 128 rows are 8 bundles on 6 cores.
A worker that is behind has two chunks under way, both of its first task, so four of its cores would idle for half of the time. Handing out chunks until every seat has work should mend that. [It has since been built](fans.md#one-server).
