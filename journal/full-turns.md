# Weighting a full turn about an axis off the middle

Angles were weighted modulo 180 degrees, so a lost projection's weight went to its opposite. That is right only while
both have the same column shares. Relative error of a slice of 200 columns from 800 angles, with the axis at 0.3 of the
width and a sample that leaves the view:

| Angles | Modulo 180 | **Modulo 360** | No shares |
|---|---|---|---|
| Even | 1.0% | 1.0% | 32% |
| One in 20 lost | 2.9% | 1.0% | 32% |
| Random | 7.2% | 1.5% | 32% |
| A gap of 4, 9 or 14 degrees | 3.7, 8.4, 12% | 1.2, 2.4, 3.7% | 32% |

Centred turns keep modulo 180, which fills any gap exactly (1.7% against 2.0% at 14 degrees). So a sweep may need two plans.

Keeping the shares across a gap of 27 degrees gave 11% against 32% for that sample, but 7.8% against 1.5% for one that stays
in view. The settings do not say which it is, so such a gap gets a warning.
