# Draining one of two racks cost the third copies

Found by a model that tested the stores from outside. Script: `copies/drained_rack_costs_third_copies`.

**How it showed.** Ended scans fell to two copies, with no warning and `audits_pending` at 0. Two lost disks then lost frames.

**Cause.** The plan counted a drained rack as one to spread to. That found no target, and hid the branch that adds a third copy. A full rack did the same.

**Fix.** Draining stores do not count as a rack, and the plan goes on to the third copy if it cannot spread.

That alone would have made a new bug: such a scan is now whole, so its layout would still match after the drain was undone. So a layout leaves out the
racks of emptied draining stores, and a survey is due whenever a second rack comes into use.

**Cost.** That survey.

**Tests.** The two `test_third_copies_...` in `tests/coordinator/test_spreading.py`.
