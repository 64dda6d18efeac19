# A rising sweep of phase retrieval failed until an upgrade was finalised

A model testing the operator's tools swept `paganin` over 10, 100 and 300 on a cluster of 0.11.0 at version 7. The sweep was accepted, and failed for too few rows.

**Cause.** A sweep reads the rows of its value with the widest margins. In `fourier-10` all narrow filters have 9, so the first value won. But the re-run got `fourier-9`, whose margins differ.

**Fix.** Among equal margins the widest filter wins, which has the widest margins in every engine.

**Test.** `test_a_sweep_reads_enough_rows_for_an_earlier_engine_too`.
