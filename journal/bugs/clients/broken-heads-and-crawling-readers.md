# A store kept broken requests and crawling readers

Found in 0.9.0 by a model testing tokens and viewers from outside.

**How it showed.** Bare LFs, TLS at a plain port and half a head were kept for an hour. A reader at a ninth of the least rate was never dropped.

**Cause.** Nothing looked at a head until it had ended, and any byte that a reader took counted as progress.

**Fix.** A head is checked as it comes, and has 20 s of silence once it has begun. A reader earns 30 s for each MiB, and is dropped once it is 30 s
behind. Time that the store itself takes does not count.

**A failed attempt.** At first the head's limit began anew whenever the reader woke, also for that very limit. The test caught that.

**Cost.** A reader below 35 kB/s on a connection is now really dropped.

**Tests.** `tests/net/test_front.py`.

A model that tested this fix had a reader at 40 kB/s dropped. The kernel asks for more only once a third of its buffer is free, which took over 30 s. A reader is now also credited with what leaves that buffer.
