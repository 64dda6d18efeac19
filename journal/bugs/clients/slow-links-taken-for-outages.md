# `submit` and `export` gave up on a slow but sound link

Found by a model testing the clients from outside. Scripts: `clients/submit_collapses_on_a_slow_link` and `clients/export_gives_up_on_a_slow_link`.

**How it showed.** At 50 Mbit/s, fifty frames timed out together, began again, and the command gave up on a healthy cluster. At 8 Mbit/s, one dropped stream ended an export.

**Cause.** An upload had a fixed time in all, however well its bytes flowed. The client's patience counted from a request's start, so one long attempt used it up.

**Fix.** An upload's time begins anew whenever a piece of it has left. A failure says how long its body had been flowing, and all but 5 s of that is not counted against the patience.

**Options.** Sending fewer frames at once would suit any speed. But a frame that waits its turn at one store would then hold back frames for the others.

**Cost.** An upload that trickles is never moved to another store, and a command can take longer than its patience to give up. Nothing was timed.

**What is left.** The 16 streams of an export each need the stores' floor of 1 MiB in 30 s, which is about 5 Mbit/s in all. Fifty uploads each need a piece of 1 MiB in 38 s, or about 11 Mbit/s, and a quarter of that with TLS.
Those are worked out, not measured.

**Tests.** `tests/client/test_slow_links.py`.
