# A script that left its client open could crash at its end

Found by a model testing the clients from outside. About one run in fifty died of SIGSEGV after its work was done.

The client's loop has a daemon thread, and probably fired a timer while Python was shutting down. That thread now ends at exit, and any later call runs the loop itself. It costs nothing.
The first fix closed the clients. A model testing it found that a script's own exit handler could then no longer finish its series, since the client's module is imported late.

`tests/client/test_exit.py` shows that the thread has ended by then.
