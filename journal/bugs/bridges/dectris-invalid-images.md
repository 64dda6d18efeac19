# A Dectris image that was marked invalid became a projection

It was a known issue, with a test that was expected to fail. NXtomo's `image_key` 3 named no kind, so the image counted as unmarked, and a scan was complete with it.

Any key but 0, 1 and 2 is now a marker of its own. Such images go to `aside/`, and their angles are left out of a scan that is not declared yet. In one that is, the slot stays empty.
With `--rotation-start`, nothing says whether an invalid image among the projections had an angle, so those are set aside. The tests have `invalid` in their names, in `tests/bridges/test_series.py`.

The cost is that a scan with an invalid projection can stall, or go to `aside/`, where it used to complete.
