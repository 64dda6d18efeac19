# The stores gave up their copies for an archive on one disk

The manual of 0.9.0 admitted it, and a model that collected such admissions listed it.

**How it showed.** `begin-archive` took a folder on one machine's own disk. Both trees were then on that disk, the stores erased their copies, and one failure could lose acknowledged frames.

**Cause.** Nothing asked where the folder was.

**Fix.** `begin-archive` asks every store, and refuses if one has both trees on a local file system, unless the operator gives `--redundant`. Stores that all share one file system lose nothing by it, so they are not refused. Archives that are in use stay so.
What lies behind a file server that runs no store cannot be seen, and is still the operator's to judge.

Having the stores keep their copies for an archive that is in use was weighed, and not built. A hardware RAID and a plain disk look the same to a store, and 0.9.0 asked nobody.
Every such site would stop freeing room at its upgrade, until its stores were full and refused scans. The manual tells those with a plain disk what to do.

**Cost.** A script that begins such an archive needs the flag. Without it, every store must have been upgraded first.

**Test.** `test_stores_on_several_disks_do_not_give_up_their_copies_for_one_disk_without_a_word` in `tests/system/test_beginning_an_archive.py`.
