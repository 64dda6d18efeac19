# An unmarked still image of the sample replaced the flats

It was a known issue, with a test that was expected to fail. Without `--flats`, the latest bright series was taken for the flats, and the scan was complete.

A series is now set aside if it is as dark as the first projection, and differs in length from brighter flats before it. "As dark" is within a quarter of the sample's shadow, and a tenth of the counts.
It then has no place in `--order` either. The scan's warnings say so.

Brightness alone would not do. Flats that are taken again in a weaker beam, for a sample that hardly absorbs, are as dark. Comparing pixels fails likewise, since a beam that has changed looks like a shadow.
So a still series of the flats' own length replaces them as before, now with a warning. That stays a known issue.

The cost is that flats which are taken again with another length, in a beam that has faded to just the projections' level, give way to the older ones, with the warning.
The tests are `test_an_unmarked_still_image_of_the_sample_does_not_replace_the_flats` and the two after it, in `tests/bridges/test_series.py`.
