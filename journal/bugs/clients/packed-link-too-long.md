# The link of a packed read was too long for nginx

Reported by a model that tested from outside.

**How it showed.** The redirect for 64 small projections had a head of 4,733 bytes. By default nginx has 4,096 for that, and answers 502.

**Cause.** The signed link names every blob, and their number was bounded only by what fits a request's path.

**Fix.** A read takes at most 40 blobs. The client and the coordinator share that figure, so no request is wasted. Binary digests would fit 64, but need a second form of link.

**Cost.** Slices and frames of under 200 kB take up to 1.6 times as many requests. The time was not measured.

**Test.** `test_the_heads_of_a_packed_read_fit_the_4_kb_that_nginx_has_for_them`. It measures the heads, and runs no nginx.
