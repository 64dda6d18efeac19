# Joining scans from several heights

A stage's position gives an offset only roughly, and files do not say which motor is vertical or which way it counts. So the overlaps must decide, and must be able to say no.

| Test of a match | Verdict |
|---|---|
| A correlation above some number | Not built. Noise lowers it for right pairs, and a sample's outline raises it for wrong ones |
| **The two scans differ at most twice as much as neighbouring slices of one scan do** | Chosen. Neighbours differ by their own noise, their own rings and one slice of structure, as a right pair does at worst |

Each reading of the heights is tried, and exactly one must match. A rod matches both ways, and is refused until `--offsets` says which.

The first version faded each slice out at its circle before it looked for a sideways shift. That edge does not move with the sample, and a noisy pair that lay two pixels apart was refused.
The circle now only weighs the difference, and the shift comes from the slices' edges.

Three scans of 40 rows of the noise-free phantom, with heights that are off by up to 3 slices, join to within 1% of one scan of 100 rows. That holds also for an offset of 29.5. Two bands of the pin's rows, each with noise of its own added, were placed at their true offset of 54 from heights that said 50. No real stack has been tried.
