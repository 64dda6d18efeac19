# A volume that lacked one frame could never be made

**Found by** a model testing series from outside. No re-run made a volume with 199 of its 200 projections. A series that had lost a flat could not be
re-run even with another scan's.

**Cause.** A series' re-runs refused `incomplete`, and the check for lost frames ignored the lender.

**Fix.** An incomplete re-run lists what is missing or lost in its origin when it is accepted, and ends where its source has got to. Each volume is
then the ordinary scan without its share of that list. So its recipe needs no later look at the source. Flats and darks that a lender replaces may be
lost.

**Cost.** One such re-run can do without 100,000 projections, since the list is one value in the ledger. Nodes of 0.9.0 cannot make these volumes, so it needs cluster version 7.

**Test.** `tests/coordinator/test_series_endings.py`. `tests/system/test_series_reruns.py` checks the bytes.
