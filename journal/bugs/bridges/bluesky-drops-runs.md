# The Bluesky callback dropped runs, and ended plans

Found by models testing the senders, and what the product assumes of outside software.

- `bluesky_drops_run_after_outage`. A 503 at the first frame counted as a refusal, and every frame was dropped. Calls are now repeated for as long as Python runs, also after a 429 for which waiting may help.
  `test_no_frame_is_dropped_while_the_cluster_is_away_or_full` shows it, and that `wait` ends meanwhile.
- `bluesky_refuses_filled_events`. The descriptor's `external` decided, and not the value. `test_a_filled_event_gives_its_frame` shows it.
- `bluesky_callback_ends_plan`. A run's start was read outside the guard. `test_no_metadata_ends_a_plan` shows it.
- From the leads: a series that stopped early was never finished (`test_a_series_ends_with_its_run`). A lender's missing flat cost all projections, since copying was part of opening. Each unreadable frame waited 30 s, where a run now waits that long once.
