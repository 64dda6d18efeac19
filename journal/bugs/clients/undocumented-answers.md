# Awkward requests got undocumented answers

Found by a model testing access from outside. Script: `access/undocumented_answers`.

**How it showed.** An unescaped letter, a long URL or a bad chunk got 400 in plain text from a coordinator, and an unknown `Expect` got 417. A byte that is not UTF-8
got an empty 500 from a store. A chunked frame with another request behind it got 422.

**Cause.** aiohttp answers those before any middleware. The store's server let surrogates through, and fed the next request to the parser of chunks.

**Fix.** Both servers answer all that is malformed with 422 `invalid`, and neither quotes nor logs it. An exception in a handler is logged and gets 503, as it did through a standby.
A 500 with a problem document would have been final for nodes and clients, which try elsewhere after a bare one. A chunked frame with more behind it is saved,
and the connection is closed after its answer.

**Cost.** A client tries a request again if it met an error in a handler, although that may be lasting. A chunked frame with more behind it loses its connection.
A program that went by 400, 417 or 431 now gets 422. Nothing was timed.

**Tests.** `tests/net/test_answers.py` and `test_front.py`. The latter expected 400 and 431, which the manual never listed.
