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
