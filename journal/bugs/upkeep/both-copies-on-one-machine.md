# Both copies went to one machine as a rack fell silent

Found by models that tested the stores from outside. Scripts: `copies/both_copies_on_one_machine` and `suspected/slices_on_one_machine_stop_the_scan`.

**How it showed.** With two stores on one machine, frames were acknowledged with both copies there. Such slices stopped their scan for good.

**Cause.** A writer goes by machines while only one rack is up, and otherwise by racks. That could change in the middle of `Hedger.ask`, so
"rack r1" and "machine a" passed for two places. The leader's writer of manifests had the same flaw, since its writes shared one choice.
The leader put off such a slice, in case it only lacked a newer file, and the worker kept offering the same two copies.

**Fix.** `Hedger.ask` takes each peer's domain once, when it begins. A result whose holders the leader knows as one machine is neither published
nor put off, so the worker saves it again. The status warns meanwhile. The commit of a frame [checks its holders too](moved-stores-old-self.md).

**Cost.** One look-up for each peer in a hedged request.

**Tests.** The last in `tests/store/test_racks.py`, and `test_a_result_on_one_machine_or_on_a_store_that_has_left_is_asked_for_again`.
The first draft of the former passed without the fix: the rack must go silent before the first copy is answered.
