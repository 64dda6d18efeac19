# Joining scans from several heights

A stage's position gives an offset only roughly, and files do not say which motor is vertical or which way it counts. So the overlaps must decide, and must be able to say no.

| Test of a match | Verdict |
|---|---|
| A correlation above some number | Noise lowers it for right pairs, and a sample's outline raises it for wrong ones |
| **The two scans differ at most twice as much as neighbouring slices of one scan do** | Chosen. Neighbours differ by their own noise, their own rings and one slice of structure, as a right pair does at worst |

`python -m experiments.file_rules` scores 10 right and 90 wrong pairs of the phantom's slices, 256 pixels wide. The noise is in units of the sample's own deviation.

| Noise | Correlation, right | Wrong | Ratio, right | Wrong | Wrong pairs that pass |
|---|---|---|---|---|---|
| 0.1 | 1.00 | 0.28 to 0.98 | 0.1 to 0.3 | 6.0 to 175 | None |
| 1 | 0.86 to 0.88 | 0.24 to 0.86 | 0.9 to 1.0 | 1.2 to 6.8 | 16% |
| 3 | 0.41 to 0.45 | 0.11 to 0.43 | 1.0 | 1.0 to 1.7 | All |

No one correlation suits even the first two rows. The ratio refuses no right pair, but it cannot refuse a wrong one that differs by less than the noise. Slices are binned to 256 pixels first, so at 2,048 that takes eight times this noise. [Noisy ones were later binned further](bugs/clients/stack-trusts-empty-overlaps.md).

Each reading of the heights is tried, and exactly one must match. A rod matches both ways, and is refused until `--offsets` says which.

The first version faded each slice out at its circle before it looked for a sideways shift. That edge does not move with the sample, and a noisy pair that lay two pixels apart was refused.
The circle now only weighs the difference, and the shift comes from the slices' edges.

Three scans of 40 rows of the noise-free phantom, with heights that are off by up to 3 slices, join to within 1% of one scan of 100 rows. That holds also for an offset of 29.5. Two bands of the pin's rows, each with noise of its own added, were placed at their true offset of 54 from heights that said 50. No real stack has been tried.
