# A line in a standby's file deleted scans at a takeover

Found by a model reviewing the design of 0.11.0, and shown on real nodes by a model testing from outside (`leads/standbys_file_deletes_scans`).

**How it showed.** Only the standby had `delete_after_s`. Health was well and `expires_at` was null. The leader restarted, and the scan was erased.

**Cause.** The leader went by its own file, and nothing compared the files.

**Fix.** Standbys tell their `delete_after_s`, `archive_after_s` and `ended_copies` at each roll call. The ledger keeps what each last said, and the leader goes by
the value that keeps most. Nothing expires while a listed coordinator has said nothing, as one of 0.11.0 does. Health names a difference.
The other settings that a leader reads only steer its scheduling, or are checked otherwise, as the archive's identity is.

**Rejected.** Comparing only the answers of the present term needs no key, but expiry would stop while a standby is down, and `expires_at` would change with each takeover.
A command that sets the time in the ledger is a new feature, and every existing file would need a migration.

**Cost.** During a rolling upgrade nothing expires under a new leader until the last coordinator is upgraded. A leader of 0.11.0 still goes by its own file.

**Test.** `test_no_scan_goes_on_the_word_of_one_coordinators_file` in `tests/system/test_expiry.py`, and `tests/coordinator/test_retention.py`.
