# Scans with very many angles took a worker far beyond its memory

**Found by** a model testing limits from outside. With 600 scans of 100,000 angles, a worker of 500 MB held 2.7 GB.

**Cause.** A worker holds about 14 MB of settings and tables for each such scan that it has a task of. The leader counted only the sums, which were tiny. Nothing leaked.

**Fix.** A task of a scan with over 10,000 angles counts 140 bytes for each. With 60 such scans, a worker with 200 MB for sums grew by 223 MB in place of 965. All 60 were still accepted.

**Cost.** Each task counts them, although a worker's tasks of one scan share them. Fewer angles are still not counted, which is at most 1.4 MB a scan.

**Test.** `test_very_many_angles_count_against_a_workers_memory`.
