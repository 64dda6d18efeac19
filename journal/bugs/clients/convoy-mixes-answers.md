# Frames that were handled together got each other's answers

Found in 0.9.0 by a model testing tokens and viewers from outside.

**How it showed.** When a token ended, a frame got 201 with the body of a 401. Beside one conflicting frame, new ones got 200.

**Cause.** The server kept the handler's statuses after the guard had overruled it. And one conflict refused the whole convoy after its frames were
saved, so each member was handled again, and found its own frame.

**Fix.** The handler gives each member its own verdict, refusals included. The server and the metrics use those only if the joint request succeeded.

**Tests.** `tests/net/test_convoys.py` and `tests/system/test_convoys.py`.
