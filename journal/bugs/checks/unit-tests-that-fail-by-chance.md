# Tests of one process that failed by chance

Found by a model that repeated the tests under injected stalls: it stopped and continued the process, delayed its threads and syncs, or let
`time.monotonic` jump, by 0.2 to 1.1 s at random moments. Each failure was the product doing what it should after a silence, in a test that expected none.
The product and the tests' assertions are unchanged.

`tests/clocks.py` has two fixtures. With `steady_clock`, time passes only while the loop waits for a timer. With `patient_hedgers`, a slow disk causes no second request.

| Test | How it failed | Mended by |
|---|---|---|
| `coordinator/test_history.py`: `test_names_that_many_await_…` | After 50 ms, the loop that wakes stalled scans added a read of no names | `steady_clock` |
| `coordinator/test_loading.py`: `test_a_scan_leaves_memory_only_…` | A thread took 0.3 s, so the leader's beat wrote what was to be still unwritten | No beat within the test |
| `coordinator/test_loading.py`: `test_a_standby_has_the_catalog_…` | A stall used up the head start of 0.6 s | `steady_clock` |
| `coordinator/test_auditor.py`: `test_a_store_that_cannot_drop_an_orphan_…` | A hedge wrote a third manifest, and the fake stores cannot verify copies before a drop | `patient_hedgers` |
| `store/test_saving.py`: `test_small_frames_share_batches_…`, `test_a_frames_turn_ends_…` | The disk took 0.3 s, so the copy went to another store | `patient_hedgers`, for the whole file |
| `store/test_saving.py`: `test_frames_that_a_strained_store_…` | The same. Or all timers fell due together, and the batch left before the frames' own tasks had begun | The same, and the frames go to the saver without a task |
| `store/test_layers.py`: `test_a_peer_that_lacks_the_layers_…` | The disk took 0.3 s, so the copy went to another store | `patient_hedgers`, for the whole file |
| `store/test_bands.py`: `test_stores_share_the_reading_…` | One store's thread was slow, so the other read its share too | `patient_hedgers` |
| `net/test_hedging.py`: `test_peers_that_are_all_slow_…` | A stall among the 100 starts made one hedge fall due before the others | `steady_clock` |
| `net/test_hedging.py`: `test_a_size_that_is_new_…`, `test_a_crowded_peer_…` | A stall passed for a slow answer | The shared `steady_clock`, in place of the file's own |
| `net/test_leader.py`: `test_a_slow_leader_…`, `test_a_paused_leaders_successor_…` | A stall passed for a silent leader, which got a second call | `steady_clock` |
| `ledger/test_client.py`: `test_no_retry_is_spent_…` | A stall used up the 0.35 s for choosing a member. It also failed under plain load | `steady_clock`, for the whole file |
| `ledger/test_client.py`: `test_a_member_on_another_secret_…`, `test_calls_for_a_group_s_requests_…` | Stalls used up the 2 s for retries | The same |
| `client/test_requests.py`: `test_a_refusal_is_raised_…`, `test_a_cluster_that_answers_503_…`, `test_waiting_for_a_slice_…` | After 1 s the request was sent again, and its scripted answer was lost | `steady_clock`, for the whole file |
| `client/test_frames.py`: `test_a_conflict_is_raised_…` | After 1 s the other store was asked | `steady_clock` |
| `store/test_drains.py`: `…takes_every_frame_for_a_dead_one…`, `…keeps_a_copy_only_if…`, `…gets_no_copy_for…` | After a stall of 0.3 s the copy went to another store. The third was found by reading | `patient_hedgers` |

The first `steady_clock` stopped exactly at a timer. A model that reviewed it showed that it then hung on a machine that had been up for 194 days,
where asyncio's nanosecond of slack is lost in rounding. It now goes a microsecond further.

**What it cost.** Nothing in the product. `steady_clock` reaches into asyncio's selector, which is private.

**Left as they are.** Two tests in `net/test_rpc.py` fail if the process stalls for 2 s while it opens a connection:
`test_a_broken_connection_…` and `test_a_wrong_secret_…`.
