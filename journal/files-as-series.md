# Files as series

A series has projection i at start + i x step. A file has a list, and four-dimensional ones often begin each time step at 0 degrees again, since the camera lets half a turn pass.

`python -m experiments.file_rules` gives the figures.

| Option | Verdict |
|---|---|
| Count the frames straight through | Every other volume of such a file would be turned by 180 degrees. That of the phantom is then 96% off |
| A list of angles in a series | Not built. The leader would have to keep up to 100 million. One million take 9 MB, which is over a whole transaction, and 0.05 s to load |
| **Place each frame by its angle, and fill the gaps with zeros** | Chosen. Zeros are skipped already, and a frame of 500 x 1,000 packs to 22 kB against 644, but each still takes a record. Lost frames go the same way |

`--window` and `--stride` count the file's own frames, and are turned into places. A window that holds a jump is refused, since the file does not say whether frames were lost there.

Two axes are taken for time and angle only if the inner one holds a window. That keeps a few channels or thresholds at each angle from passing for projections.
