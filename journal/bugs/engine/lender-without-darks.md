# A re-run with another scan's flats lost its darks

**Found by** a model testing the commands from outside.

**How it showed.** `rerun --flats-from` named a scan with flats but no darks. With a camera's offset of 3,000, the values were 0.80 of the true ones, and no warning said why.

**Cause.** A re-run takes both kinds from its lender, even if there are none of one.

**Fix.** It is refused by name if the original has a dark that is saved, used and not all zeros. If the original's darks never came, it warns that the level is zero. The original's warning that it has no darks is dropped if the lender has some.

**Not tried.** Keeping the original's darks would need other orders for the workers, which take all frames before the projections from one scan.

**Cost.** Such a request used to be accepted. `submit --flats-from` does what it meant.

**Tests.** `test_a_lender_without_darks_does_not_cost_a_scan_its_own`, and the one after it.
