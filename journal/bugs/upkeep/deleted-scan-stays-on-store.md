# Files of deleted scans stayed or came back, and deletions held up repair

Scripts: `stores/deleted_scan_stays_on_store`, `record/deleted_scan_returns_to_archive`, `record/killed_store_leaves_draft_in_archive`,
`review/deletions_in_hung_archive_stop_repair`, `operator/archive_missing_from_file`. Found by four models that tested or reviewed 0.7.0 from outside.

| How it showed | Cause | Fix |
|---|---|---|
| A deleted scan stayed on a store that could not be asked just when it came back | Leftovers were looked for once, after an event | They are looked for every 15 s, or in each comparison if those are rarer |
| A deposed leader wrote a deleted scan's `scan.json` into the archive | It proved nothing first, and the archive too was searched only after events | It proves that it leads, and the archive is searched again and again, in a loop of its own |
| A killed store's draft stayed in the archive | Drafts went only when `scan.json` was rewritten | Every check of a manifest or description removes them. A live writer whose draft is taken begins again |
| Deleting scans in a hung archive kept repairs out | Each held one of the four turns for 30 s | Deletions share the two turns that the archive may take |
| With no `archive_dir` in the file, archived scans gave 503 while all was said to be well | Only the scrubber reports them, and it slept | It reports them as unreachable |

An error in one scan's audit or scrub no longer ends the leader either. That was only read in a review, and not seen.

It costs a listing of each store's scans, and of the archive, every 15 s in a small cluster and in a fiftieth of the time in a large one. Each scrub of an archived scan costs one write to the ledger.

Tests: those about leftovers, deletions, errors and the configuration in `tests/coordinator/test_upkeep.py`, and the one about drafts in `tests/store/test_archive.py`.
