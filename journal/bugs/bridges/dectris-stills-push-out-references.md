# Twenty still images pushed out the darks and flats

Found by a model testing the bridges from outside, with `still_replaces_flats_unwarned`. The scan was complete without darks.

Only the latest 16 unmarked series waited for the projections. Now the latest dark one and the latest bright one stay too, as does the latest of each with a length that `--darks` or `--flats` gives.
Without `--flats`, the last still image [replaces the flats](dectris-still-replaces-flats.md) as a single one does, so the script still fails, now with the darks and a warning.

The cost is up to six more series in the spool. The test is `test_many_still_images_push_out_neither_the_darks_nor_flats_of_the_given_count`.
