# The recipe of a re-run's volume changed with its original

**Found by** a model testing series from outside. With the original deleted or out of reach, a final volume's recipe had planned angles and no skipped
frames.

**Cause.** Both are worked out from the original's records, and a manifest that was away counted as gone.

**Fix.** The recipe gets 503 during an outage. For a deletion, the record of each volume's first slice keeps its skipped frames and measured angles.

**Wrong guess.** The angles seemed to need a new kind of blob, since those of 4,096 thin volumes of 1,000 projections take 36 MB, and a transaction has 8.
A first fix therefore kept only 16 angles for each slice. Now a segment of such a re-run holds fewer volumes, so that all their angles fit.

**Cost.** A re-run of a series cannot be exported while its original's manifest is out of reach. Its slices can be read.

**Test.** `test_a_reruns_volume_gives_no_recipe_while_the_original_is_out_of_reach`, `test_it_keeps_its_recipe_when_the_original_is_deleted`
and `test_more_measured_angles_than_one_segment_has_room_for_are_all_kept`.
