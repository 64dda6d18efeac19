"""What commands and nodes leave out of their logs, and when they return memory."""

import asyncio
from types import SimpleNamespace

from slicefarm.net.event_loop import keep_trimming, run_loop


def test_a_tls_peer_that_hangs_up_is_no_error_but_its_lookalikes_are(caplog):
    closed = RuntimeError("unable to perform operation on <TCPTransport closed=True>; the handler is closed")

    async def report():
        for message, error in (
            ("Fatal error on SSL protocol, as the peer left", closed),
            ("Fatal error on SSL protocol, of ours", RuntimeError("Another cause")),
            ("Exception in a callback", closed),
        ):
            asyncio.get_running_loop().call_exception_handler({"message": message, "exception": error})

    run_loop(report())
    assert caplog.messages == ["Fatal error on SSL protocol, of ours", "Exception in a callback"]


def test_trimming_pauses_while_touching_memory_again_has_cost_too_much(monkeypatch):
    trimmed, due, usage = [], [()], SimpleNamespace(ru_minflt=0)
    loop = SimpleNamespace(call_later=lambda _, __, *arguments: due.append(arguments))
    monkeypatch.setattr("slicefarm.net.event_loop.asyncio", SimpleNamespace(get_running_loop=lambda: loop))
    monkeypatch.setattr("slicefarm.net.event_loop.resource.getrusage", lambda _: usage)
    monkeypatch.setattr("slicefarm.net.event_loop._malloc_trim", lambda _: trimmed.append(len(due)))
    for faults in (100, 100, 7000, 0, 0, 100):
        usage.ru_minflt += faults
        keep_trimming(*due[-1])
    assert trimmed == [1, 2, 5, 6]
