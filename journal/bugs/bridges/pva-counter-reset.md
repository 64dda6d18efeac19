# One reset of the camera's counter shifted a scan's angles

Found by a model testing the bridges' fixes from outside, with `pva_counter_reset_shifts_or_loses_scan`. No release had it.

## How it showed

The ids began at 1 with a scan's four flats, after a reset of `ArrayCounter` or a start of the IOC, and ran on. If the camera then missed four triggers,
every projection was four slots too far on. A sound scan with one late frame went whole to `aside/`.

## The cause

One restart, at a scan's first acquisition, was taken to show that ids restart with every acquisition. A first projection with id 5 then meant that four were lost.

## The fix

Only a restart within a scan shows that, and ids that run on within a scan show the opposite. While neither has been seen, the projections are held until
an id comes that a restarted counter could not reach. The tests with `reset` in their names, in `tests/bridges/test_sequence.py`, show it.

## What it costs

Until the bridge has seen one whole scan, such a scan is sent only near its end. If it lacks as many projections as it has flats, or more, it is set aside whole:
ids that restart, with the first projections lost, give the same stream. So the script still reports its default and `--fresh` cases, with no frame in a wrong slot.
`test_a_lost_first_projection_does_not_hide_that_ids_restart_after_one_flat` had demanded that other reading of a first scan. It now demands it only after a whole one.
