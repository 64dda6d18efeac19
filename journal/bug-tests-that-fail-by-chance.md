# Tests of real clusters that failed by chance

CI refused the work twice for tests that fail now and then. A model then read the tests that start processes.
It also ran them with every node's event loop stopped for 0.03 to 0.4 s about every two seconds, which makes such races common.

**What CI met.** `test_metrics_count_what_happened_and_only_the_leader_speaks_for_the_cluster` counted 15 frames with status 201, of 16.
In 1 of 36 plain runs on a loaded machine, the sender heard fifteen times 201 and once 200, with no resend, and the metrics said the same.
With etcd, a store gives its first call to the ledger 0.25 s. The second call finds the first one's record, and cannot tell it from that of another request.
So the frame is saved and answered 200. The promise is that at most one request gets 201, so the product is right. Dropping one answer of the ledger fails the old test every time.
A wrong guess was that a helper process had told its counts late. That can take 0.4 s, but in eight directed runs the test came later still.
The test now compares the metrics with the statuses that the sender heard, and waits for them.

**Cost.** None to the product.
