# A short silence left both copies in one rack

Found by two models that tested the cluster from outside. Scripts: `copies/rack_hiccup_leaves_one_rack` and `history/both_copies_stay_in_one_rack`.

**How it showed.** After a rack had paused for two seconds, health said that any rack may fail. The other rack's loss then lost frames.

**Cause.** Writers give up a rack after one second, and the leader audited only after three. Nothing looked at the racks of a new record.

**Fix.** `placement.is_spread` is the one rule for a record's holders. The planner of repairs goes by it, and the leader applies it to each frame that
it hears of, each slice that it publishes, each scan that wakes, and each look at the running scans. What falls short is queued as a repair, which
health, `can_lose` and `ready` count.

**Cost.** While one of two racks runs but takes nothing, running scans were audited again and again, until [a later fix](audits-repeat-while-a-rack-is-full.md).

**Test.** `test_a_new_record_in_one_rack_is_a_repair_although_no_store_was_missed` in `tests/coordinator/test_spreading.py`.
