# One scan's lender held up the whole spool

Found by a model testing the bridges from outside, with `unreachable_lender_blocks_later_scans`.

**How it showed.** A scan borrowed archived flats while the archive was away. A later one with its own flats was never sent.

**Cause.** The uploader sends one scan at a time, and repeated the lender's 503 for ever.

**Fix.** If the cluster itself answers, an ended scan sends its own frames and is put off, as after a 429. While the whole cluster is away, the scans keep their order, so that `--center-from previous` still works.

**Cost.** Each further try holds the next scan up for about 4 s.

**Test.** `test_a_scan_whose_lender_is_out_of_reach_holds_up_no_other`.
