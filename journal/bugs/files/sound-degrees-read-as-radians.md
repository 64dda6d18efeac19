# Sound degrees were read as radians

Found in 0.9.0 by a model testing the reading of files from outside.

**How it showed.** A light rod with a thin wire, in 1,801 projections from 0 to 180, was reconstructed from 0 to 10,313 degrees. With an odd range that happened even when the file said degrees.

**Cause.** The readings were judged on every fourth projection, in which the wire jumps by its own width. That counted against degrees. As radians the wire was scattered and removed as an outlier,
so that reading had no finding, and won. The absence of a finding was taken for evidence.

**Fix.** A stated unit is never replaced: if the frames fit only the other, the file is refused. Any other reading needs positive evidence. Projections that it makes neighbours must be
clearly more alike than random pairs, and as alike as the plain reading's neighbours. They are compared by their cumulative counts, which measures how far matter has moved, however fine it is. That holds for rival columns and orders too,
and replaces a guard that knew only widely scattered radians.

**A failed attempt.** The first fix judged all projections, and asked that the check fault the winner's angles once they were shuffled. That passed the script. But the same rod in 451 projections was still read as radians:
the wire then jumps with none left out, and the check faulted the shuffle while it passed the radians.

**Cost.** A file with a wrong unit, which 0.9.0 put right, now needs `--angle-units`. A file whose plain reading loses has a few rows of up to 600 projections read once more.

**Tests.** The thin wire and the stated unit, in `tests/sources/test_readings.py`. The second replaces a test which demanded that the frames overrule a stated unit.
