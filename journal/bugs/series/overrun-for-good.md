# A series whose first flat came late counted as overrun for good

**Found by** a model reading [the fix for takeovers](takeover-forgets-overruns.md).

**How it showed.** On the coordinator's stage, the series kept its mark after it had caught up. Any scan that was accepted meanwhile could then take its memory and make it late.

**Cause.** `overran_after` only grew. And `has_overrun` was renewed only while some scan might need a rescue.

**Fix.** The mark for a late flat ends once under 2 s of volumes are due. Other marks stay, since a series that lost time has all its volumes at other times. So does one from an earlier leader, whose reason is unknown.

**Cost.** One more write to the ledger.

**Test.** `test_a_series_whose_flat_came_late_has_overrun_only_until_it_has_caught_up`.
