# A tilt sweep of a later volume finds another centre than a re-run of all: no bug

A lead from a model that tested series from outside.

A re-run of a series searches for its centre in its own first volume. A sweep of a later volume is a re-run with that `first_projection`, so it searches there.
Its slices must have the bytes of the whole re-run with the same `first_projection`. If the axis has moved since volume 0, they cannot also have those of a re-run from the start.

`test_a_sweep_of_a_later_volumes_tilt_has_the_centre_and_bytes_of_a_rerun_that_begins_there` moves the axis by 1.5 columns. It shows the first, and that a re-run of all volumes has the same bytes if it is given the sweep's centre.
The manual now says so. No code changed.
