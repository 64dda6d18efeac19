# The advised re-run of a stalled series never ended

Found by a model that used the page in Chromium. It showed the same time left for ten minutes, and did not say what it waited for.

The page asked for an incomplete re-run only if the volume on show lacked frames. And an incomplete re-run with no gap in its windows followed its source like any other.
The page now looks at the whole series, and such a re-run stops at the last window that was reached. One that does follow a stalled series says so, and has no time left.

See `test_the_rerun_that_is_advised_for_a_stalled_series_awaits_no_more_frames`.
