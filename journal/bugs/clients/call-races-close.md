# A call that raced `Client.close()` hung for ever

Suspected by a model that tested the client from outside, and then shown by a test.

**Cause.** `close` cancelled the calls under way, closed the connections and stopped the loop. A call that another thread began between those steps was never cancelled, and its loop never ran again.

**Fix.** Calls are handed to the loop under a lock, and refused once `close` has begun. So each is either cancelled or refused.

**Cost.** One lock for each call. A call to a closed client raises a `Problem`, and no longer the loop's `RuntimeError`.

**Test.** `test_a_call_that_comes_while_the_client_closes_is_refused`, in `tests/client/test_frames.py`.
