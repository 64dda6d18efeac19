# An unmarked still image of the sample replaces the flats

This stays a known issue. Unless `--flats` gives another length, the latest bright series is taken for the flats, and the scan is complete.

## A failed attempt

A series was set aside if it was as dark as the first projection, and differed in length from a brighter one before it. That [threw out true flats](bug-dectris-true-flats-taken-for-a-still.md), and was undone.
It also missed a sample that was only partly in the view, and then gave no warning. A model testing the bridges from outside found that, with `still_replaces_flats_unwarned --moved`.

Brightness cannot decide. Flats that are taken again in a weaker beam, for a sample that hardly absorbs, are as dark. Comparing pixels fails likewise, since a beam that has changed looks like a shadow.

## What is done

A scan has a warning whenever several unmarked series could be its flats. It names the one that is used, and the others are in `aside/`. The cost is that flats which were simply taken again get it too.

`test_a_scan_has_a_warning_if_several_unmarked_series_could_be_its_flats` shows the warning. Two tests in `tests/known_issues/test_bridge.py` are expected to fail:
`test_an_unmarked_still_image_of_the_sample_does_not_replace_the_flats` and `test_unmarked_still_images_of_the_sample_do_not_replace_as_many_flats`.
