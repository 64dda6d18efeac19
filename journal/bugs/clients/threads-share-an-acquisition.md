# Two threads of a client shared an acquisition, and a wait spun

Found by a model testing the senders from outside.

- `refused_submit_stops_the_right_one`. A client had one acquisition for each name, so a later `open` renamed a running sender's frames. Both were refused, or could mix a scan.
  Each thread now keeps its own, a frame that may be of either is refused, and `submit` opens its scan apart. `test_two_threads_that_open_one_scan_with_one_client_are_two_acquisitions` shows it.
- `slice_of_latest_spins_after_cancel`. With no time to wait, `pinned` skipped its look at the series, so its `not_final` was taken for "not yet". It now always looks.
  `test_waiting_for_the_latest_volume_ends_with_a_series_that_has_none` shows it.
