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


def test_trimming_rests_for_as_long_as_the_bytes_that_it_returned_are_worth(monkeypatch):
    rests_s, memory, freed = [], SimpleNamespace(rss=900e6), iter([1e6, 70e6, 0, -30e6])
    loop = SimpleNamespace(call_later=lambda rest_s, _: rests_s.append(rest_s))
    monkeypatch.setattr("slicefarm.net.event_loop.asyncio", SimpleNamespace(get_running_loop=lambda: loop))
    monkeypatch.setattr("slicefarm.net.event_loop.psutil.Process.memory_info", lambda _: memory)
    monkeypatch.setattr(
        "slicefarm.net.event_loop.malloc_trim", lambda _: setattr(memory, "rss", memory.rss - next(freed))
    )
    for _ in range(4):
        keep_trimming()
    assert rests_s == [1, 7, 1, 1]
