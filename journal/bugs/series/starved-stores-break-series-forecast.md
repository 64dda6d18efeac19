# Starved stores broke a series' forecast

**Found by** a model testing from outside (`starved_stores_break_series_forecast`). No release had it.

**How it showed.** On stores that were short of CPU, a series that did not fit even alone got 503 with "an error in slicefarm", in place of 429. Health raised an alarm.

**Cause.** The refusal asks whether a probe could help, by a forecast without the costs that probes correct. With starved stores no cost of fetching is left, and `max` then got a single number.

**Fix.** It gets a list. No other call in the forecasts has that form. It costs nothing.

**Test.** `test_a_series_that_is_too_much_for_starved_stores_is_refused_by_name` in `tests/coordinator/test_series_admission.py`.
