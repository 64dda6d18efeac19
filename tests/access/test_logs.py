"""What a node leaves out of its log."""

import json
import subprocess
import sys

NODE = """
import logging
from slicefarm.cli.logs import log_as_node

log_as_node("store-a", "store", "secret")
closed = RuntimeError("unable to perform operation on <TCPTransport closed=True>; the handler is closed")
logging.getLogger("asyncio").error("Fatal error on SSL protocol, as the peer left", exc_info=closed)
logging.getLogger("asyncio").error("Fatal error on SSL protocol, of ours", exc_info=RuntimeError("Another cause"))
logging.getLogger("asyncio").error("Exception in a callback", exc_info=closed)
"""


def test_a_tls_peer_that_hangs_up_is_no_error_but_its_lookalikes_are():
    log = subprocess.run([sys.executable, "-c", NODE], capture_output=True, text=True, check=True).stderr
    messages = [json.loads(line)["message"] for line in log.splitlines()]
    assert messages == ["Fatal error on SSL protocol, of ours", "Exception in a callback"]
