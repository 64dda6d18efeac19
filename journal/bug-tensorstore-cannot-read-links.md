# tensorstore could not read a link

**Found by** a model testing viewers from outside. The array opened, and every chunk failed with `Unknown [HTTP code 307]`.

**Cause.** A coordinator redirects each chunk to a store, and tensorstore 0.1.87 follows no redirect.

**Fix.** For that `User-Agent`, the coordinator fetches the chunk and sends it on. A first try used the node's own connections, whose check of versions refuses a link's answer.

**Cost.** Those chunks pass through the coordinator that the link names, which is a standby if there is one.

**Test.** `test_a_link_opens_in_tensorstore_which_follows_no_redirect` in `tests/viewing/test_cluster.py`.
