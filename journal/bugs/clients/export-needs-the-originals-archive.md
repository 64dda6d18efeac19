# A re-run of a series could not be exported while the archive was away

**Found by** a model testing recent fixes from outside. All its slices could be read, and 0.9.0 exported it.

**Cause.** Two fixes met. An export asked each volume's recipe for its warnings, and a recipe got 503 while the original's manifest was out of reach.

**Fix.** The export asks each volume's status, which has the same warnings. While the frames' records are away, a status says which warnings it
may lack. It stops saying so when they are back. The recipe still gets 503, since its settings would be wrong.

**Cost.** Such an export records that sentence in place of any warning about frames of zeros or measured angles.

**Test.** `test_a_rerun_is_exported_while_its_originals_archive_is_away`.
