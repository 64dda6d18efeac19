# Answers broke four small rules of HTTP

Found by a model comparing the nodes with RFC 9110 and 9112 (`specs/http_answers_break_the_rfcs`).

**How it showed.** No answer had `Date`, a 405 had no `Allow`, an HTTP/1.0 caller got a 100, and a caller that closed its sending side got no answer.

**Cause.** The thin server wrote only the fields that our own client reads, and dropped aiohttp's `Allow` when it made the problem document.

**Fix.** The first three are mended. The date's line is made once a second.

**Still open.** The server cannot tell a half-closed connection from a closed one without writing to it. It cancels a request when its caller leaves, which is how a store drops a frame that its sender has sent elsewhere.
No fix was tried.

**Test.** `test_answers_have_a_date_and_a_405_says_what_is_allowed` and `test_a_caller_of_http_1_0_gets_no_interim_answer` in `tests/net/test_front.py`. The script is the expected failure.
