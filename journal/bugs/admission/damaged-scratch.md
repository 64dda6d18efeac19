# What came back from a worker's scratch disk was trusted

**Found by** a model that followed up suspected faults from outside (`damaged_scratch_gives_wrong_slices`), and one that tested wide scans (`scratch_disk_errors_kill_the_worker`).

**How it showed.** Twelve damaged blocks gave up to 97 wrong final slices, with no warning. A disk that failed its writes for two seconds killed the worker with SIGBUS, which counted against the scan.

**Cause.** Sums and sectors were mapped files. The kernel could drop a page and read it again at any moment, and nothing checked it.

**Options.** Checksums on the mapped files would have been a small change. But a page can go and come back between its check and its use, most of all when memory is short, and errors would still be signals. Reading a bundle's whole pool for each step would make a slow detector cost gigabytes a second.

**Fix.** Nothing on a disk is mapped. A step reads the tiles that its rays reach into the process's own memory, checks each, adds to them and writes them back. Kept samples and finished sectors are checked whenever they are read. The checksums stay in memory, so a lost write shows too. Any mismatch is an `OSError`: the worker logs `scratch_failed`, and gives the rows back.

A model that tested this fix from outside found that a preview only logged such a mismatch (`preview_ignores_scratch_damage`). Previews then got 409, and the disk stayed in use. They now give it up too.

**Cost.** Each step copies and hashes its tiles twice. A cut needs one bundle's open cells in memory, so the leader asks for a little more spare memory before it lets a scan spill.

**Tests.** `test_damage_to_any_file_is_noticed` in `tests/worker/test_spilling.py`. Half of `test_random_scans` keeps its sums on disk. Two tests in `tests/system/test_sectors.py` empty a running worker's files, one of them before a preview.
