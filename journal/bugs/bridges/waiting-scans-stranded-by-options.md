# Options kept a sound scan in the spool

Found by a model testing the senders from outside.

- `pva_helix_stranded_by_window`. With `--window`, a helix was spooled as a series, which cannot be one. A helix now stays one scan, and one that 0.11.0 spooled as a series is declared with its angles.
  `test_a_helical_scan_gets_its_rise_from_tomoscan` and `test_a_helix_that_was_spooled_as_a_series_is_sent_as_it_was_taken` show it.
- `new_options_strand_a_waiting_scan`. The options to fall back on were built before the scan's own were tried, and building them could raise. Those that do not go together are now passed over.
  `test_a_waiting_scan_is_sent_although_the_next_starts_options_do_not_go_with_its_own` shows it.
