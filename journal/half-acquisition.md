# Half acquisitions

A full turn with the axis in an outer quarter was refused. With the axis at 0.26 of the width it was accepted, and the slice held 46% of
the area that had been measured.

## Stitching

| Option | For | Against |
|---|---|---|
| Join opposite projections into a sinogram of 180 degrees, as Algotom does | Half as many angles to add | The first half turn must be kept until its opposites come, so nothing is summed during it. It needs exact opposites, and resamples one half |
| **Weight the columns, and add each projection to a wider grid** | The weights were there already, with gaps, drift and uneven angles. The native code only had to tell the detector's width from the slice's | Every angle is added at the full width |

Algotom's stitching, followed by our engine, served as the other build. These are errors against a detector three times as wide, without noise or blur:

| Axis | 0.1 | 0.15 | 0.85 | 0.9 |
|---|---|---|---|---|
| Joined by Algotom | 0.0043 | 0.0041 | 0.032 | 0.035 |
| Weighted | 0.0028 | 0.0026 | 0.016 | 0.015 |

The right side looked like a bug at first. There the axis fell a quarter of a column from the reference's, so sharp edges were sampled elsewhere. With
the same fraction, the error is 0.001 to 0.009 on both sides, and 0.018 with the axis 3 columns from the edge. Nearer than that, the
weights have no room to fall to zero, so under 2 columns is still refused.

Blurred by one pixel, the slice at 0.85 is 0.004 from the wide detector's, and the joined one 0.020.

At 3,000 x 2,048, a row takes 0.10 CPU-seconds and 23 MB when centred, and 0.23 and 77 MB at 3,696 pixels a side, on a very busy machine.

## The width

| Option | Verdict |
|---|---|
| Always twice the detector | Known before the centre is, and alike in a sweep. But with the axis at 0.38, slices have 2.6 times the pixels that were measured, and the tail follows the pixels |
| Wider for any axis off the middle | Every full turn would change its shape, for a few pixels |
| Wider if the frames show a sample out there | Rows would disagree, and nothing could be planned |
| **What the far edge sweeps, if the axis is over a tenth off the middle** | A rule of the settings alone. Below it, up to a sixth of the diameter is cut, as before |

One setting, `slice_width`, overrides the rule. It also pins the scans of 0.4.0 as they are loaded, so a lost slice is recomputed at its old
width and workers need no second rule. A re-run drops that pin, since the old scan may have been refused for its axis.

Until a full turn's centre is found, all sizes are those of twice the detector. Reckoning with the detector's width would admit more scans, and then
miss deadlines by up to four times. The status says null meanwhile, because a reader would size its array by any number.

Projections of zeros are skipped as they arrive. They could have shrunk the span below 270 degrees, and so the width, while an export was being
written. So the rule counts skipped projections too.

## The centre

We expected the search to work as it was, since it had named the centres of the scans that it refused. With 400 columns, the worse of two samples
was off by this many columns. A question mark is a doubt.

| Axis, and sample | 4 directions | 48 directions | **48, agreeing with the highest correlation** |
|---|---|---|---|
| 0.015, 150 grains | 94? | 0.10 | 0.10 |
| 0.03, 10 grains | 0.28? | 0.05 | 0.05 |
| 0.97, 10 grains | 0.20? | 0.07 | 0.07 |
| 0.2, bare | 11? | 46? | 0.72 |
| 0.3, bare | 25? | 40? | 0.04 |
| 0.1, bare | 5.5? | 11? | 10? |

Four directions show too little of a narrow overlap. One such scan was 33 columns off with no doubt. More directions alone made smooth samples worse,
because fine blurs then passed as evidence, and their noise gave sharp peaks. The second search runs only for half acquisitions, so other
centres are unchanged. A bare sample with a narrow overlap is still not solved, but gets a doubt or a refusal. Algotom finds the same centres within 0.04
on two samples with grains.

The consistency check has only four directions, and reported wrong centres for the same reasons. It now believes a half acquisition's match only if that
correlates by 0.95.

## Sharpness

The response at 0.4 cycles a pixel was 0.29 against gridrec's 0.57. That is exactly the roll-off's factor of a half, so gridrec has none. Without it the tooth is
within 0.003 of gridrec's slice with no blur, against 0.079, and the pin 0.040 against 0.088. A number for where the roll-off starts was not worth having: the
other filters already give softer slices. It stays off by default, because it brings 36% more noise, six times the far ringing and a tenth more
packed bytes, and would change every scan's slices. A hard cut's ringing outreaches the padding, so pure noise of 128 columns is 5% from the formulas.
