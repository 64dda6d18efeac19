# Zingers, and flats that change

## Zingers

A worker sees each projection once, and the bytes may not depend on chunks or on other rows. That rules out the usual median over a frame,
and one over three projections would hold the last back. A row alone cannot tell a zinger from a crack. So a spot must stand out from its
sides, and from the projection before.

Errors are shares of the tooth's RMS, with a zinger of 0.3 to 3 times the beam in every third projection. Left in, they make 0.50.

| A spot is a zinger unless | With zingers | Harm to the scan without them |
|---|---|---|
| Something near it stood out half as far before | 0.026 | 0.025 |
| The same, or it is under a tenth of the beam | 0.019 | 0.017 |
| **Something near it was nearly as bright before**, or it is under 6% of the beam | 0.009 | 0 |
| Algotom's `remove_zinger`, at 0.1 | 0.145 | |

I took the first harm for real zingers that had been found. Seven of those nine pixels were cracks and fringes, which sharpen as they turn
edge-on but hardly brighten. On the pin the chosen rule leaves 0.030 of 0.43, and Algotom 0.17. It is numpy on the calling thread, and adds
half to a Kestrel slice's CPU time: 115 to 123 ms against 74 to 84, on a loaded machine.

## Flats that change

The mean of the opening and closing flats is right only in the middle of a scan.

| Option | |
|---|---|
| Scale each frame's counts first | Not built. Floats lose the half count at which starved pixels are clamped, and integers round a 1% change away |
| A gain for each angle in the C code | Not built. It would cost least, but touches the plain scan's hottest loop |
| **Sum with the halfway flat, and add each angle's share of one line at the end** | Chosen. It is exact for flats that are interpolated in the logarithm, and takes 111 to 127 ms for a Kestrel slice against 66 to 69 |

The watchers of stripes and of the beam's level must see corrected lines, or they would take the same change out again.

Slices are within 6e-5 of those from frames that numpy divided by their own flats, and 1e-3 with half of 200 projections skipped. With
stripes in the beam that move by half their height, the error against a still beam is 0.066 to 0.074 in place of 0.076 to 0.087, in three
phantoms whose noise alone is 0.061 to 0.070.
