# Health said that all was well while a store or the archive could not serve

Found by two models that tested the operator's tools and clients' records from outside.

| Script | How it showed | Cause | Fix | Cost |
|---|---|---|---|---|
| `uncallable_store_passes_as_well` | A new store behind a firewall passed `ready` and counted as a spare. With another stopped, no frame was saved | Only its own reports were asked for | The leader calls each store back. One that does not answer has `store_trouble` | A call a second to each store, and five to one that is down |
| `old_store_passes_as_well` | A store that an upgrade missed answered readers with 401 | Its reports still decoded | Reports name their release. One without is refused, so the store counts as down | None |
| `dead_disk_can_lose` | After a disk died, `can_lose` stayed 1 and no repair began for 77 s | Only the next routine comparison found it, and recent scans were listed from memory | New trouble starts a thorough comparison. While it lasts, the rests are at most 15 s. A store whose trial write and read both fail calls every folder unreadable | Any trouble at a store, even a passing one, makes `can_lose` 0 for one comparison |
| `archive_gone_passes_as_well` | An unmounted archive raised no alarm until somebody read it | The scrubber rests for up to a day | The archive is tried every 5 s. If that fails, one scan is checked | One listing every 5 s, and one scan's full check after the archive's return |

The comparison alone was tried first. The script then still found 61 blobs with one readable copy, since their indexes were in memory.

A cut between two stores, and a store or worker with an old configuration, are not looked for.
A store that only the leader cannot call may still save frames, so it does not count towards `cannot_save`. The other scans of an archive that is gone are named only once they are read or scrubbed.

**Tests.** `test_a_store_that_reports_but_cannot_be_called_is_in_trouble_and_no_spare`, `test_a_store_of_0_7_0_counts_as_down`, `test_a_disk_that_fails_writes_and_reads_lists_nothing_from_memory`,
`test_new_trouble_at_a_store_is_a_pending_repair_until_its_copies_have_been_compared` and `test_an_archive_that_has_gone_is_noticed_between_passes_with_no_reader`.
