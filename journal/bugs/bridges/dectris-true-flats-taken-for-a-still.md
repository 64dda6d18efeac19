# The true flats of a weak sample were set aside as a still image

Found by a model testing the bridges from outside, with `true_flats_taken_for_a_still`. It was a regression from bd22516, and in no release.

One test image saturated. With a shorter exposure, unmarked darks, 10 flats and a sample that took 5% of the counts followed. The test image became the flat, and the slices were wrong by 52% of their peak.

The rule against [still images](dectris-still-replaces-flats.md) measured the sample's shadow against the older series, so any change of exposure widened it. The rule is removed, and older flats are never used in place of newer ones.

The cost is that a still image of another length can replace the flats again, with a warning.
The test of this fix is `test_the_flats_of_a_weak_sample_replace_a_brighter_test_image`.
