# Slices on a store that had left stopped their scan

Found by a model that tested the stores from outside. Script: `copies/left_store_stops_scan`.

**How it showed.** A store left while the workers were cut off from the leader. Their scan never finished.

**Cause.** `Publishing.must_put_off` took a store that had left for one that it did not know yet, and waited for it.

**Fix.** Such a result is dropped like one on a sealed store, and nobody is blamed. The worker saves the slice again, which is all that it costs.

**Test.** `test_a_result_on_one_machine_or_on_a_store_that_has_left_is_asked_for_again` in `tests/coordinator/test_publishing.py`.
