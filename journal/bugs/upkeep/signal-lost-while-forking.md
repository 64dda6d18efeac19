# A store that had just started ignored SIGTERM

Found by a full run of the tests, in which one teardown waited for a store until its time was up.

**Cause.** Before a node's loop runs, a request to stop raises `KeyboardInterrupt`. This one came while the store forked its helpers, inside a hook of `logging`,
and Python ignores what such hooks and finalizers raise.

**Fix.** Every command notices an ignored `KeyboardInterrupt`, and raises it again 50 ms later. Blocking signals around the fork would have covered only that one place.

**Cost.** Such a stop takes 50 ms longer.

**Test.** `tests/local/test_signals.py`.
