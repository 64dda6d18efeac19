# Late ring removal drew an arc where a pixel had been filled

Found by a model testing input files from outside, with `late_rings_ignore_filled_pixels`. A row was 0.58 of the noise from the exact pass, where a 30th is promised.

In a scan's last eighth, the exact pass takes a stripe out before it fills a stuck pixel from its neighbours. Sectors add the stripe's correction afterwards, to every projection.

The fills of that eighth are now counted for each pixel. A line that is wrong in a share of the projections has that share of its ring's energy, so the error joins the other estimates, and the row takes the exact pass if they are too large.
Sending every row with a filled pixel there would have been simpler, but changes slices that are right, and makes them late. With closing flats or phase retrieval, both ways add the same lines, so nothing is counted.

It costs a minimum and a maximum over an eighth of the frames, with ring removal only. Only rows that cannot be shown to keep the bound get other bytes. So the engine kept its version at first, which was [a mistake](../recovery/upgrade-mixes-two-engines.md).
`test_a_stripe_whose_pixel_sticks_late_keeps_the_bound` shows it.
