# Firefox reported an error when an answer was cut off

Found by a test of the operator's page with a takeover, which failed once in a full run.

**Cause.** To notice an answer that stands still, the page piped it into a new `Response`. Firefox reports an uncaught error if such a stream is aborted, although the page handles it.

**Fix.** The page reads the chunks itself.

**Cost.** None is known. Nothing was timed.

**Test.** `tests/web/test_cut_answers.py`.
