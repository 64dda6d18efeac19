# A series' counts, tail and events were false

**Found by** a model testing series from outside. A re-run counted frames that were never sent. A late `finish` or a takeover became a missed
deadline. `archived` came with 1% in the archive. `finish` beside a deletion hit an assertion.

**Cause.** Each went by the series' own header or slots, which cover only its flats and darks. Its tail ended when it turned complete.

**Fix.** The course now keeps when the last projection and the last volume came, and what a re-run's sources had at its end. The event comes with the
end of the archiving errand, which is what the status goes by. `finish` looks for a deletion first.

**Cost.** Three optional fields in the course, which 0.9.0 ignores, and one write when a series has made no volume for a second. If the leader dies
within that second, the tail runs to the takeover, and no deadline counts as missed.

**Test.** `tests/coordinator/test_series_endings.py`.
