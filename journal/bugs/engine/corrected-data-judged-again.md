# Corrected data went back into the sum as raw frames

A model testing 0.11.0's corrections from outside found all of these, with made-up scans of a known truth. Scans of `fourier-10` keep their bytes, and so the faults.

| How it showed | Why |
|---|---|
| In a beam that fades at the sides, shifts of zero put rings into slices, and changed them by up to 60% | The sum got two made-up flats, 1 plus and 1 minus the real ones' noise, and judged them like real ones. It left one out, and the other's noise was then in every projection |
| With a lens and closing flats, that scan failed with an `IndexError` | The verdict on 2 made-up flats was listed with the numbers of 3 |
| At 7 photons a pixel, any correction lowered all values by 13% | The made-up flats' noise was clipped, so they piled up at 1.5, which passed for saturation |
| `--beam-hardening 20,2` left 40% of the sample's middle | The result was turned back into a transmission, which the sum holds within 1e-6 and 1e6 |
| A helix with phase retrieval and slits was 18% too low | The filter told lit rows by their gains, and a helix gave it gains of 1 |
| Rounding was 1.5 times its bound behind a curve of slope 0.25 | The flats' noise did not pass through the curve |
| With phase retrieval and any correction, rounding was a 12th of the noise | The sum saw only filtered lines, and gave up measuring |

## Fix

The sum behind the seam takes line integrals, and no flats. It is told which columns to fill, and judges nothing.
The native code has a path for such lines, which adds the logarithm of the gain, so ring removal and closing flats work as before. That also saves an exponential for each pixel.

- A curve is divided by a power of two near its slope, which the slice gets back. Ring removal and a half acquisition's drift have thresholds in p, and factors that must stay within 1e6.
- The noise is measured on lines from in front of the filter and the curve. The filter's gain and the curve's slope are then applied to it.
- The filter gets each projection's own beams, blank rows and bad pixels.
- The property test found one more difference: the closing flats' change was not filled in across a slit or a gap, although the counts were. It now is.

| Option that lost | Why |
|---|---|
| Keep the made-up flats, with `keep_bad_frames` for them | It leaves the clamp, the search for a ceiling, and the next rule that someone adds for flats |
| Scale the curve until its transmissions fit | A steep curve needs a scale of thousands, and a float32 near 1 then loses the sample's faint parts |
| Measure all noise in front of the map | A lens would have to assume the worst blur, which is about 15% more bytes by reckoning |

**What still differs from a plain scan.** A plain sum applies closing flats and ring removal after it has filled pixels without counts, and after phase retrieval. The seam applies them before.
With both of those, or with one and phase retrieval, a full turn or under 100 photons, the two differ by up to 0.6 of the noise or 4% of the slice. Plain scans keep their bytes.
In a half acquisition the plain sum is the one that is off: it levels the beam by a change that is not filled in across bad pixels.
The property test allows for these. Its first bounds for them were tighter, and failed 11 of 800 cases on new seeds. With a ring strength over 1, a plain sum also gives a bad projection's stand-ins the last part's factors.
Seed 5247 still fails: a half acquisition with closing flats and over half its pixels bad differs by 8%.

**A test leaned on the bug.** The manual's step subtracts a constant from each line, which changes no slice. Its test asked for a change of 1%, and got it from the made-up flats.

**Tests.** `tests/engine/steps/test_judged_once.py`, which also pins the bytes of `fourier-10`, and `test_properties.py` beside it.
