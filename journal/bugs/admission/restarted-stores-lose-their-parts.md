# Slices went whole though their stores had the early parts

After all three stores were restarted, a test once found only 20 of 24 rows in layers. The slices were right, but had crossed the link twice.

The test failed again with 14 rows, and that run's drafts showed a cause that has nothing to do with restarts. Some first layers had 88 kB in place of 107, since a worker that was behind had cut them at half of the projections.
A last layer was dropped if it had over 0.9 of the *first layer's* bytes. After so early a cut it has 0.96 of those, but only 0.75 of the whole slice's. It is now compared with the whole slice, and `tests/worker/test_layering.py` has that case.

The first guess had come from reading the code, and was a second way to the same failure. Stores take frames as soon as they listen, and the leader updates its list of silent stores only at its next tick.
So the orders that bring a scan's last frame can still call every store down. A worker dropped a row's parts if both holders were on that list, without asking either.

Three neighbours had the same weakness. One refused connection to each store made a slice go whole. One store's "no draft" made a row begin again while the other was only restarting.
And a store that lacked a draft did not ask a peer that it thought down.

The list now only says whom to ask first. Parts are given up once both stores say that they lack them, or after 3 s of failed tries. That time counts only while two stores run, since a whole slice needs two as well.
`tests/worker/test_pairs.py` has the worker's cases.
