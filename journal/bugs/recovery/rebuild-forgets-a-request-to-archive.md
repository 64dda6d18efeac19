# A rebuild forgot a pending `archive`, and health named scans that were back

Models that tested restores from outside left both as leads.

**Cause.** Only the header said that archiving had been asked for. And the list of unknown folders was renewed only by the next look at each place, up to 15 s later.

**Fix.** `archive` writes a sidecar, and an audit that finds one asks again. `rebuild` strikes what it has brought back from that list.

**Cost.** One small write and one audit for each request. If no store takes the write, the request succeeds all the same, since archiving is the way out of full disks.

**Test.** `test_archiving_that_was_asked_for_goes_on_after_a_rebuild`.
