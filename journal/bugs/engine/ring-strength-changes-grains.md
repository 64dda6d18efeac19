# A ring strength over 1 changed grains near the axis

Left open by [the fix for tubes](ring-removal-splits-a-tube.md), whose author, a model, found it among its random samples.

**Cause.** A jump counted as a stripe's edge if it lasted for nine parts and stood out from the row's scatter, which in a small sample is that of the air.
Grains near the axis stay on a column for that long.

**Fix.** Within 20 columns of the axis, a jump must also be three times the sample's own texture there: how far the jumps around it vary from part to part.

**Failed attempts.** The same test on every column, or a factor of 4 or 5, left more of the pin's wide and partial stripes than its tests allow.

**Counts.** Of the tubes of seeds 4000 to 4199 with up to 512 columns, at strength 3, these had a value changed by over a tenth of the wall's: 7 before and 0 now
(at worst 43% and 6%), and with a bin of 2, 9 and 2 (21% and 15%). The tooth and the pin pass their tests unchanged.

**Cost.** Within 20 columns of the axis, a stripe that is under three times the sample's texture now stays. The added time was not measured by itself.

**Test.** `test_a_ring_strength_leaves_a_small_tube_of_grains_alone`.
