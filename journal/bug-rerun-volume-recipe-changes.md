# The recipe of a re-run's volume changed with its original

**Found by** a model testing series from outside. With the original deleted or out of reach, a final volume's recipe had planned angles and no skipped
frames.

**Cause.** Both are worked out from the original's records, and a manifest that was away counted as gone.

**Fix.** Only half. The recipe now gets 503 during an outage. After a deletion it is still wrong. Keeping the angles with the slices' records would
take 36 MB in a segment of 4,096 thin volumes of 1,000 projections, and a transaction has 8. They need a blob for each volume, which is a new format.
That was not built.

**Cost.** A re-run of a series cannot be exported while its original's manifest is out of reach. Its slices can be read.

**Test.** `test_a_reruns_volume_gives_no_recipe_while_the_original_is_out_of_reach`, and an expected failure in `tests/known_issues/test_series.py`.
