# An unmarked still image of the sample replaces the flats

Unless `--flats` gave another length, the latest bright series was taken for the flats, and the scan was complete. A model that listed the open bugs found it.

## A failed attempt

A series was set aside if it was as dark as the first projection, and differed in length from a brighter one before it. That [threw out true flats](dectris-true-flats-taken-for-a-still.md), and was undone.
It also missed a sample that was only partly in the view, and then gave no warning. A model testing the bridges from outside found that, with `still_replaces_flats_unwarned --moved`.

Brightness cannot decide. Flats that are taken again in a weaker beam, for a sample that hardly absorbs, are as dark. Comparing pixels fails likewise, since a beam that has changed looks like a shadow.

## What is done

Flats are brighter than the projections. If the latest series is not, by 0.3%, and an earlier one is, neither is used: the earlier one may be a test image. The scan has lost its flats, and waits in the spool unless an option or closing flats give it others.
The brightest series is kept until then, however many follow. The cost is that this also stops a scan whose sample takes under 0.3% of the counts, if its flats were taken again in a weaker beam.

A scan has a warning whenever several unmarked series could be its flats. It names the one that is used, and the others are in `aside/`. The cost is that flats which were simply taken again get it too.

## Still open

A still that is brighter than the projections, as when the sample is partly in the view, has the level of flats in a weaker beam, which must replace the old ones.
`test_an_unmarked_still_image_of_a_part_of_the_sample_does_not_replace_the_flats` in `tests/known_issues/test_bridge.py` is expected to fail.

The tests are `test_unmarked_still_images_of_the_sample_do_not_replace_the_flats`, the one after it, and `test_a_scan_has_a_warning_if_several_unmarked_series_could_be_its_flats`, in `tests/bridges/test_series.py`.
