# `watch` sent old and deleted scans again

Found by a model testing the connectors from outside.

| Script | Cause | Fix |
|---|---|---|
| `watch_resends_when_folder_is_spelt_otherwise` | The note on a sent file had its paths as they were typed, so with other flags too the file passed for a new one | It has them relative to the scan |
| `watch_resends_deleted_scan_beside_its_namesake` | Any later `NAME~N` cancelled the memory of a deletion, even another file's | Only one of the same path does |

**Cost.** A third file with that stem is said to be deleted too, and must be renamed.

**Tests.** `test_another_spelling_of_the_folder_sends_no_old_scan_again` and `test_a_deleted_scan_stays_so_beside_its_namesake`.
