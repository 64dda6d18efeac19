# Files as series

A series has projection i at start + i x step. A file has a list, and four-dimensional ones often begin each time step at 0 degrees again, since the camera lets half a turn pass.

| Option | Verdict |
|---|---|
| Count the frames straight through | Every other volume of such a file would be turned by 180 degrees |
| A list of angles in a series | Not built. The leader would have to keep up to 100 million |
| **Place each frame by its angle, and fill the gaps with zeros** | Chosen. Zeros are skipped already, and pack to almost nothing, but each still takes a record. Lost frames go the same way |

`--window` and `--stride` count the file's own frames, and are turned into places. A window that holds a jump is refused, since the file does not say whether frames were lost there.

Two axes are taken for time and angle only if the inner one holds a window. That keeps a few channels or thresholds at each angle from passing for projections.
