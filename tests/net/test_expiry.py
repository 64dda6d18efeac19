"""A node knows when its certificate has expired."""

import subprocess
import time

from slicefarm.model.config import Node
from slicefarm.net.expiry import Expiry


def test_a_node_goes_by_the_certificate_that_it_started_with(tmp_path, monkeypatch, caplog):
    def make(days):
        flags = ["-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=a", "-days", days]
        subprocess.run(["openssl", "req", *flags, "-keyout", file, "-out", file], check=True, capture_output=True)

    file = tmp_path / "host.pem"
    make("1")
    expiry = Expiry(Node(name="a", port=1, data_dir="a", tls=True, certificate=str(file)))
    assert not expiry.has_passed()
    make("9")
    later = time.time() + 2 * 86400
    monkeypatch.setattr(time, "time", lambda: later)
    assert expiry.has_passed()
    assert "certificate has expired" in caplog.text
    assert not Expiry(Node(name="a", port=1, data_dir="a", tls=True)).has_passed()
