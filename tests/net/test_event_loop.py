"""What commands and nodes leave out of their logs."""

import asyncio

from slicefarm.net.event_loop import run_loop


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
