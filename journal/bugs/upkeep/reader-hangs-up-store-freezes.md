# A reader who hung up froze a store

Scripts: `stores/reader_hangs_up_store_freezes`, `access/aborted_download_freezes_store`. Two models found it separately, testing the stores and the access rules of 0.7.0 from outside.

A reader closed its connection during a packed download. The store then answered nobody, for as long as some other client waited.

The cancelled handler closed the pack's descriptor while a thread was reading it. The next connection got that number, and the thread cleared its `O_NONBLOCK`.

A cancelled handler now leaves only when its thread has ended, however often it is cancelled (`to_its_end`). The disk's probe had the same mistake. It now opens, writes and
closes on one thread, in that order. The other handlers open and close inside their threads.

It costs nothing, but that a reader who has left keeps its share of memory until its read ends.

Tests: `test_a_reader_who_leaves_closes_no_descriptor_under_a_thread` and `test_a_probe_that_is_cancelled_closes_its_file_after_its_write`, in `tests/store`.
