# The page swept volume 0

Found by a model that used the page in Chromium. Whichever volume was on show, the sweep was of volume 0.

The request had no `first_projection`. It now has, and the button, the name and the heading tell of it.

That alone would have made the re-run from the sweep begin at the swept volume. The sweep's recipe does not hold the earlier windows, so the page keeps them in the sweep's address.
A sweep that is opened from the list goes back by whole strides to the original's first volume, which gives too many volumes if a part of the series was swept.

See `test_a_sweep_is_of_the_volume_on_show` and `test_a_rerun_from_a_sweep_of_one_volume_has_every_volume_again`.
