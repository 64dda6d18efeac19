# A running scan without a centre got no cuts

Found by a model that used the page in Chromium. The cuts said "No data yet." until the scan's end.

A sketch takes a limited number of projections. The page took that for workers that lag, and asked for no overview.
It no longer does if the sketch needed a stand-in, or the angles are measured. Real lag goes unseen then, but workers limit previews themselves.
The count on the picture still stops at that limit, since it is what the picture is made from.

See `test_a_long_narrow_scan_without_a_centre_gets_cuts_while_it_runs`.
