# A scan in the spool got the next start's centre, flats or group

Found on 0.7.0 by models that tested the bridges and the clients from outside: `bridges/kept_scan_gets_next_starts_settings`, and
`dectris_kept_series_goes_to_next_group`. One group's scan was complete with another's centre and flats, and its own flats were erased.
A Dectris series that was held to its end became the next group's scan.

The spool kept only a scan's name. It now keeps the options too, and a series or waiting flats keep their owner. Later options apply only to a scan that cannot be sent
with its own, and only if they are for its group or come from `deliver`. `previous` is kept for each group. Flats that a lender's replace go to `aside/`.

The state has new fields, all optional. A scan of 0.7.0 has no options, so it takes those of `deliver` or of its group's next start, but keeps its own flats and darks.
The cost is that `deliver --center C` no longer changes a scan that can be sent as it is: re-run it. The tests are in `tests/bridges/test_delivery.py`, with
a spool that 0.7.0 wrote, and in `test_series.py`.
