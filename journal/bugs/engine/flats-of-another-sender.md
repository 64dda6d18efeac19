# One sender's projections completed a scan with another's flats

A model that tried a lead found it. Two clients opened an empty scan, and the first sent its flats and darks. The second made all its calls at once. Its flats were refused, but its projections completed the scan.

**Cause.** The first frame of each kind went alone only if the scan had frames at the join.

**Fix.** After any join but a share's, the first flat and the first dark go alone, and later calls wait for them. That costs two acknowledgements in turn.

**What is left.** A sender whose flats come after its projections, or a plain one that ignores the 409, still completes the scan. Stores report no refused flats, and that was not changed: a sender that resumes may retake its own.

**Test.** `test_one_that_opened_it_empty_adds_no_projection_to_anothers_flats`.
