# Helical scans

**Problem.** A sample taller than the beam is scanned in a helix, and we refused those. Each height is on another row of each projection, and is in only some of them. A slice must still not depend on its task.

**Chosen.** Each projection's band moves by whole rows, and the rest of a row is one more shift for [the map](geometry.md). Slices that share their projections are a *storey*, which is summed as an ordinary scan that picks those.
So sectors, rings, phase retrieval, steps and half acquisitions did not change. The phantom of 256 columns, in two turns of 80 rows, scores 0.09, as a sound scan does. With the wrong sign it scores 0.62.

| Option | Outcome |
|---|---|
| A helix as plain shifts | Not built. Every task would fetch whole frames, and the edge's row would stand in for most of them |
| One sum of all turns, with a weight for each projection and row | Not built. No sector would end before the scan does, and a row would cost every turn |
| Just half a turn for each slice | Not built. A detector that sees 432 degrees would lose 58% of its photons |
| Every slice with exactly the projections that show it | Not built. Each would have its own tables and no bundle, and a lone row costs 183 ms against 53 |
| Storeys that begin and end on a grid of 22.5 degrees | **Chosen.** A slice loses 22.5 degrees on average. The grid is halved where it would cost a half or a whole turn |

| Decision | Why |
|---|---|
| Requests for bands have an offset for each frame | With 2,048 rows in a turn of 3,000 frames, the band moves every 1.5 frames. A request for each offset would be one for each frame |
| Moving bands are not cached | The cache has a shelf for each range of rows, and looks through them all |
| Skipped and blank frames do not change the volume | Blanks turn up while the scan runs, when the rows are leased already |
| A tilt is refused | The axis would cross a slice's line at another column in each projection |
| Measured angles are refused | The number of slices, and each band, would not be known when the scan is declared |
| tomoscan's number changes its sign | It is how far the stage rises. Its own merging script adds the number to each row, which agrees. Neither this nor NXtomo's sign was checked on a real helical scan |

**A wrong guess.** Projections were grouped by the first and last row of their bands. A band that is taller than the detector has the same two at every offset, so a slice depended on its task. A test with a slow helix and binning found it.

**Slits.** A row without beam spoils one slice of an ordinary scan, but it spoiled every slice of a helix, with errors of 0.4 to 1.9 and no warning. Leaving its lines out as bad ones left 0.15 to 0.25, since only narrow gaps are filled.
So the storeys are made again once the flats have shown which rows are lit. That takes the flats of the whole detector in every task, or what counts as lit would depend on the task.
