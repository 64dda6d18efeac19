# A loss in a series stopped all of a re-run

**Found by** a model testing series from outside. One lost frame failed all later volumes of a re-run with overlapping windows. A segment that had
lost its manifest made a re-run hang.

**Cause.** Blocked volumes filled the room for open ones, and then passed for all that were left. A segment was asked for without end.

**Fix.** A volume that needs something lost fails alone, at once, and counts against no worker. A lost segment is not waited for.

**Cost.** A frame that is put back during the re-run comes too late for its volumes.

**Test.** `tests/coordinator/test_series_endings.py`.
