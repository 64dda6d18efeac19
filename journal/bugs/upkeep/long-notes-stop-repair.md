# One group's long notes stopped all repair

Found by a model that checked clients' records from outside. Script: `record/long_notes_stop_repair`.

**How it showed.** 850 scans had the longest notes that are allowed. After a disk was replaced, another group's frames
kept one copy, and every reconciliation failed with "The ledger cannot be reached".

**Cause.** A header holds its scan's status, with the notes among its warnings: 200 kB instead of 0.8 kB. Headers were
read 900 at a time, and a call's time limit goes by its number of keys.

**Fix.** If a status has over 16 kB of warnings and findings, headers and lists hold it with the longest of them cut and
marked (`model/summaries.py`). The scan's own status, its recipe and its report stay whole. A long header of an earlier
release is written anew when its scan is loaded, which the reconciliation sees to.

Those headers must be readable until then. So `ledger/pager.py` begins each reading with 16 keys, and goes on with pages of about 1 MB by the sizes that it has
seen. A larger page that fails is tried again with 16. Headers are read at most 128 at a time, since one says little
about the next. Each kind of a scan's records is paged by itself.

Halving the page after each failure was rejected. A huge answer also holds up the write that keeps the lead, so it is
better never asked for, and an outage would leave the pages tiny. Paging alone was tried first. No read failed
any more, but each reconciliation still moved 170 MB, and on three busy cores the repair missed its minute.

**Cost.** A long reading takes about two more calls, and 900 headers take eight instead of one. Lists no longer have
very long warnings whole, and the status of such a scan needs its manifest to be whole.

**Tests.** `test_a_header_stays_small_and_the_scans_own_status_whole` and
`test_headers_with_long_notes_are_read_in_pages_that_come_in_time` in `tests/coordinator/test_large_scans.py`.

**Later.** At a load of 70, the script missed its minute once on b07df7b3. Repairs now [take turns by group](copies-wait-for-other-work.md).
