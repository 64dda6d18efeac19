# Readers held up a sender with one connection

**Found by** the model that built [the gate's share for readers](../../store-gate.md#readers-on-a-strained-store), on a made-up clock. Another model has now shown it on real stores.

**How it showed.** Three stores shared 0.45 of a core. One connection sent 25 frames a second for 10 s. Beside eight readers who never paused, that took 12.7 and 13.9 s, and up to 19.5 s on a busy machine.

**Cause.** Between its frames such a sender leaves the stores idle. They were ready to run for only 45% of the time, so the leader did not call them starved, and it paced readers only under an eighth of a core each anyway.

**Fix.** The leader knows what no store does: that a scan is falling behind its declared rate. If the stores then wait for a core for longer than they run, and reads take over a ninth of their CPU, it puts each read off by 0.25 s.
The scan then took 10.1 s in both runs, on the busy machine.

| Tried | The scan took | Outcome |
|---|---|---|
| The gate always gives readers only a ninth, as its test once demanded | 12.8 and 14.3 s | No gain. The gate meters only a small part of what a read costs |
| The leader's turns for all starved stores | 10.0 s twice, but 10.8 to 19.5 s in a narrower form on the busy machine | The stores are seldom seen to starve |
| Turns by lot under the new condition, with 503 for the others | 10.0 to 10.1 s | Left out. The condition also arose in fault runs on crowded cores, where a slow detector would get readers refused |

**Cost.** Those readers got about 35 slices a second, in place of 200. A detector that is slow by itself has that effect too, on such stores.

**A crowd.** A fixed pause did not bound one: 48 readers still delayed the scan by 6.3 and 11.1 s. The pause now grows with their number, up to 0.8 s, since a reader may give up after 1 s.
Beyond 48 at once, or more where a ninth of the stores' CPU serves more, they get 503. The scan then lagged by 0.2 and 0.0 s beside 48. Only the stage has tried a larger crowd.

**Tests.** `test_readers_pause_while_a_scan_falls_behind_on_stores_that_wait_for_a_core` in `tests/coordinator/test_measuring.py`. `tests/system/test_starved_stores.py` is a long run on real stores, and lags by 4.5 s without the fix.
