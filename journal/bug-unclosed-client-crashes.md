# A script that left its client open could crash at its end

Found by a model testing the clients from outside. About one run in fifty died of SIGSEGV after its work was done.

The client's loop has a daemon thread, and probably fired a timer while Python was shutting down. Open clients are now closed at exit.
One handler is registered at import, and not one for each client, so that a script's own handlers can still use theirs. It costs nothing.

`tests/client/test_exit.py` shows that the thread has ended by then.
