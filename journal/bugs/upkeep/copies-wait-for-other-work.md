# Missing copies waited for other work, with no bound

Both cases were known issues, which a model collected from the documents.

**How it showed.** After a disk was replaced, one group's 850 small scans kept another's older scan on one copy for over a minute
(`record/long_notes_stop_repair`, on a busy machine). And on stores at which frames always queued, third copies got one batch in ten seconds.

**Cause.** A survey queues the newest scans first, whoever owns them. And `rest_s` let a third copy give way for as long as there was a queue.

**Fix.** Groups take turns among the scans that a survey queues. Going by size or age would only choose another victim.
An audit whose rounds have gone on for ten minutes gets a tenth of a busy store's time, as a drain does. Evening out still gives way.

**Cost.** Stores that are saturated for that long lose that tenth. It was not measured.

**Tests.** `test_one_groups_many_scans_do_not_keep_anothers_older_one_on_one_copy` and `test_third_copies_go_on_after_ten_minutes_although_frames_still_queue`.
