# A very wide slice could not be read from a sound bucket

Found in 0.9.0 by a model testing the stated limits from outside.

**How it showed.** At 15 MB/s, a slice of 16,384 pixels got 503 on every try, which said that the archive did not answer.

**Cause.** Fetching and decoding were one job with a limit of 10 s.

**Fix.** The limit now runs from a job's last answered read, or from anyone's while it waits for a thread. A picture that is needed whole is fetched
in pieces first, and unpacked outside the archive's threads. So a wait for the archive holds none of the locks that other readers need.

**Cost.** The packed bytes count against the reader's share of memory.

**Tests.** `tests/store/test_readers.py`.
