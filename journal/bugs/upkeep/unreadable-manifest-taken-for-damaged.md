# A manifest that the archive did not give was taken for damaged

A model that tested restores saw data called lost for 1.5 s around a bucket's outage. With reads that fail while listings work, it showed every time.
`rebuild` then also exited with 0, although an archived scan was not back.

**Cause.** A store says that it has no copy of a manifest, whether the archive's is damaged or cannot be read. The leader trusted that if it could list the scan's folder, a moment before or after.

**Fix.** A listed manifest counts as damaged only if the archive's check, which tells errors apart, finds no sound copy. Until then its scan is unreachable, `rebuild` names it as lacking, and a restored scan gets no work.

A 503 from the store would have been simpler. But a scan that has lost its manifest on the stores could then not be read frame by frame while the archive is away.

**Cost.** One more request for each manifest that cannot be read.

**Test.** `test_a_manifest_that_the_archive_lists_but_does_not_give_is_not_taken_for_lost`.
