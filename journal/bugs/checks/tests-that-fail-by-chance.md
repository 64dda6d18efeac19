# Tests of real clusters that failed by chance

CI refused the work twice for tests that fail now and then. A model then read the tests that start processes.
It also ran them with every node's event loop stopped for 0.03 to 0.4 s about every two seconds, or with all syncs held
for up to 0.75 s as often, and some of them in reverse order. That makes such races common.

**What CI met.** `test_metrics_count_what_happened_and_only_the_leader_speaks_for_the_cluster` counted 15 frames with status 201, of 16.
In 1 of 36 plain runs on a loaded machine, the sender heard fifteen times 201 and once 200, with no resend, and the metrics said the same.
With etcd, a store gives its first call to the ledger 0.25 s. The second call finds the first one's record, and cannot tell it from that of another request.
So the frame is saved and answered 200. The promise is that at most one request gets 201, so the product is right. Dropping one answer of the ledger fails the old test every time.
A wrong guess was that a helper process had told its counts late. That can take 0.4 s, but in eight directed runs the test came later still.
The test now compares the metrics with the statuses that the sender heard, and waits for them.

**The others.** Those marked * were seen to fail, on an overloaded machine. The rest were found by reading.

| Test or helper | How it fails by chance | Now |
|---|---|---|
| `Farm.open` * | A declaration that took effect got 503, and its repeat 200 | 200 passes, but only for a repeat |
| `settled`, `test_stores_are_not_freed_until_the_archive_works_...` | A write that takes 0.3 s is hedged. The third copy can land after the audit, and its store reports it only 2 s later. Tests then count or unpack two | Waits for exactly two copies of each blob |
| Tests that list a running cluster's archive, in `test_archive_faults`, `test_backups`, `test_loss`, `test_manifests`, `test_retention` and `test_released_data` | Stores make and remove a folder of drafts there, and `Path.glob` raises if one goes while it looks | `found_in` looks again |
| `test_the_archive_mends_itself_...` * | The leader mended the folder while the test removed it | The leader is killed first |
| `test_a_backup_from_before_a_rerun_restores_the_scan` | It copies a running store's folder, where the draft of its mark comes and goes | Drafts are left out |
| `test_overload_is_refused_with_its_cause_...` * | The stores' cores read so low that they, and not compute, were the cause | A tenth of the frames on workers a tenth as fast |
| `test_a_store_and_a_worker_that_were_drained_...`, `test_each_argv_starts_its_node_again_...` | A new leader lists no worker until it reports, or after 2.5 s lists it as down and without figures | Wait for healthy workers |
| `test_health_warns_...`, `test_a_standby_that_a_worker_cannot_reach_is_no_spare` | The first `out_of_reach` after a restart may name other nodes | Wait for the alarm that names the right ones. Its `can_lose` must hold at once |
| `test_nodes_that_are_started_by_hand_on_a_copy_...` * | It declared a scan before the worker had started. Its ports were also free for other clusters meanwhile | Waits for the worker, and holds the ports |
| `test_the_heads_of_a_packed_read_...` * | Its 10,100 frames at 100 a second were refused, since the stores' cores read low | One a second, and a long deadline |
| `test_released_scans_keep_their_answers_...` *, through `reopened` | The scan that must still be acquiring stalled after 15 s | It stalls after an hour |
| `test_a_store_ends_as_a_whole_...` | A process that is reaped between two looks raises `NoSuchProcess` | One look |
| `test_a_node_refuses_a_folder_from_a_later_version_...` | Its port was picked and released | It is held |
| `test_a_group_runs_a_scan_with_its_own_file_and_curl_reads_it` * | curl failed with an HTTP error, presumably a slow ledger's 503. It asked once | It asks again after a 503 |
| `test_a_stalled_scan_is_checked_too` | The sender's wait of 2.5 s stood for the stall after 2 s | Waits for the stall |
| `test_a_scan_whose_rest_may_be_live_view_is_not_finished` | One read of a status, which trails the acknowledgements | Waits for the count |
| `test_bits_that_flip_under_a_running_member_...`, `test_a_disk_on_which_a_flipped_bit_hides_something_...` | A sleep of 0.5 s stood for etcd's write of its database | Wait for the record in that file |
| Two deletions in `test_etcd_disks` | Not repeated after a 503 | Repeated, like the writes |
| `test_a_scan_without_a_centre_or_flats_has_a_slice_and_cuts_...` * | If a worker of pytest ran the next test first, that one's scan lent its flats and centre | A group of its own |
| `test_any_process_takes_frames_and_reads_on_the_same_connections` | It counted 201 for every frame, but a resend after a 503 may get 200 | Counts what the sender heard |
| `test_each_line_of_a_cut_shows_the_row_...` *, `test_the_demo_runs_from_an_installed_package_...` * | 256 requests took over 30 s, and an install over 300 s | Longer waits. Neither time is a promise |

**One was a bug in the product.** `test_a_drain_ends_although_a_manifest_is_lost_...` waited in vain, since such a scan is audited again and again, and the drain waited for a moment without an audit.
It no longer waits for those audits. The test is unchanged.

**Left as they are.** On a machine loaded about tenfold, `test_after_a_crash_under_load_the_report_names_...` outlasted its 60 s: the crash took 650 frames, and the bridge asks for each in turn.
A longer wait was undone, since it is a fault test. Asking for several at once would mend it.
At that load `test_the_guide_gives_a_cluster_...` and `test_a_coordinator_killed_mid_scan_...` outlasted their 300 s, while they were still making progress.

**Cost.** None to the product.
