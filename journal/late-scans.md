# More scans that compute while they run

## The problem

[Sectors](sectors.md) served half turns. Phase retrieval with closing flats took the exact pass in nine of ten made-up scans. Full turns without a centre, golden angles and half acquisitions computed nothing until their last frame.
Errors below are shares of the photon noise, plain and binned by 16, against a bound of 0.033. Sizes are for one slice of 3,000 angles and 2,048 columns, with 4,000 photons and five flats at each end.

## Phase retrieval

The filter does not commute with a gain. Basing the exact pass on the opening flats would hide that, but would double the reference's own error, so it was not done.
What is missed is as blurred as the filtered picture. So workers keep the mean of every few projections, and filter those again with both gains.

| Projections in a group | All, as before | 4 | 8 | 16 |
|---|---|---|---|---|
| A rock, 640 columns, drift 2% | 0.035, 0.086 | 0.006, 0.002 | 0.010, 0.006 | 0.016, 0.016 |
| Dense grains | 0.079, 0.173 | 0.012, 0.004 | 0.025, 0.014 | 0.042, 0.040 |
| A wide rock, 200,000 photons, drift 3% | 0.133, 0.448 | 0.015, 0.006 | 0.031, 0.018 | 0.050, 0.048 |

The filter was 2 pixels wide, so a group may move the rim by 2.4 widths. Interpolating between groups was up to a fifth *worse* than steps. Correcting only the core would leave half to four fifths of the error.
Only rows that need it pay for it, but then their whole bundle is spread once more.

**The wrap.** Most of the other scans failed on their late centre, whose ramp filter wraps into the opposite rim. The core now gets the ratio of the two ramps besides the phase, at no cost.
For the worst of 160 scans that took 0.042, 0.207 to 0.010, 0.017. The first sample of the assumed ramp can be exactly zero, so it is set to 1.

## Streaks

Even steps leave streaks only above a frequency of 1 / (radius x step). Lower ones fall outside the circle, but were coded all the same. Now the residual covers a disc about the origin, the seams, and the ring beyond that frequency. That ring is rounded to a 50th of the noise if the other errors leave room.

| Scan | Stored, MB | Of that, residual |
|---|---|---|
| Half a turn | 6.2 | 0.02 |
| 1,500 angles of 2,448 columns | 10.8, from 11.7 | 0.85 |
| A full turn without a centre | 12.3 | 0.1 |
| Four interlaced passes | 7.1 | 0.9 |
| Golden angles over a full turn, without a centre | 14.1, so it goes as pixels | |

A formula for the streaks in the decoder would save the rest. It needs a line that is cut off anew at each frequency, and was not built.

## Full turns and golden angles

A late centre turns the two halves' phases opposite ways, so each half gets its own cells, which doubles the bytes. Searching at halfway would avoid that, but the search would lose three of its four directions, and its result would depend on when it ran.
Golden angles finish no cell early. They take sectors only to be spared the wait for a centre, since with a given one layers serve them better.

## Half acquisitions

Their width and their weights depend on the centre, so it cannot be applied late. A steady whole turn is therefore first searched in its first five eighths. That share is fixed, and later blank frames are ignored, so the result does not depend on when it runs.
An axis off the middle stands if there is no doubt. Workers then drop their sectors, keep their frames, and have three eighths of the scan to catch up. A centred turn is searched again at its end, as before.

Of 110 half acquisitions of layers, fibres, plates and rocks, as many were right, doubted and refused as with the whole turn. On the small cluster of [measured-angles.md](measured-angles.md), where a scan takes 6 s to compute, these were the tails of single runs.

| A half acquisition without a centre | Golden angles without one | `tolerance` 0, with rings and closing flats |
|---|---|---|
| 1.7 s | 0.8 s | 0.4 s |

## The exact pass

Without phase retrieval, closing flats are exactly linear. So wide scans now always sum with the opening flats, and add the two late lines and the rings in one more pass, where there were two.
The bytes are the same whenever the closing flats come. With all flats first, lines are still judged by the halfway flat. Otherwise a row whose verdicts would differ is summed again.
A task whose rows all plainly need the exact pass, as for a full turn beside a slit, changes over at its first projection.

## Results

Of 264 new half turns, 202 were corrected late, with at most 0.020, 0.025. So were 26 of the 52 among them that had phase retrieval, against one in ten before.
Before the last change of the estimates, 110 scans with a given centre and 66 each of full turns, interlaced passes and golden angles gave at most 0.024, 0.018. Few trials had over 1,024 columns.
The estimates are fitted, and no proof. Every breach that was found with a late centre had something dense at the slice's rim.

## Wrong guesses

- **A core of 96 samples** saves 14 kB of a closing part at 640 columns, and its errors had seemed alike. Over more seeds a tube along the rim gave 0.093 when binned, and 0.042 even with 128.
  The wrap's estimate had been hiding that. The core is 128 again, and a wall at the rim has an estimate of its own.
- Of 880 further seeds, a wire that circles along the rim gave 0.037 when binned. The estimate had taken the window's error to vanish in binning, but the rim cuts it off, which leaves some.
  Another such wire later gave 0.034, at an estimate of 0.029. That term is now half as large again.
- Raising the estimate of the exact pass's own error seemed a safe way to cover such cases. It sent all three tried rows of the Kestrel scan with phase retrieval to the exact pass, at an estimated 0.047 and a true 0.010.
  With the rim's own terms it is now half as large.
- The tube's error was first blamed on the residual's rounding, since it grew with the late lines. A run with no late lines showed it unchanged.

## What is left

- **Flats that all come last** still wait. Sums could begin with a made-up flat, but a bad pixel is not a fixed line, so most rows of a real detector would be summed again. Previews and the screening would have no flat either.
  Above all, bytes may not depend on the order of arrival. So *every* scan would have to begin with that made-up flat, and a plain one would trade its tolerance for a 30th of the noise.
- Ring strengths over 1 wait for closing flats, and rows beside a slit wait if others in their task are not.
- Four interlaced passes have more bytes than the link carries in their last pass.
