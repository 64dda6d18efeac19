# A frame was listed as both lost and unreachable

Suspected by a model that read the code, and then shown on the coordinator's core.

**How it showed.** A frame was lost, and then one of its recorded holders went silent. The status counted and named it under `lost` and under `unreachable`.
If another lost frame's holders still answered, the first left `lost` instead, as if it had come back.

**Cause.** An audit calls a slot unreachable whenever a holder is silent. The earlier loss was kept as a whole or not at all, and never taken out of the other list.

**Fix.** A slot that is lost stays lost until a sound copy is seen, and is left out of `unreachable`. The ledger has a loss's counts and ten of its names, so a new leader goes by those until all holders have answered.

Keeping every lost slot in the ledger was considered. Each takeover would have to read them all.

**Cost.** None in speed. After a takeover with a silent holder, `unreachable.some` can name a frame that is counted as lost, if that is not among the first ten.

**Tests.** `test_a_lost_frame_stays_lost_and_is_not_also_unreachable_while_its_holder_is_silent` and `test_a_scan_that_cannot_be_read_at_all_does_not_count_its_lost_frames_as_unreachable`.
