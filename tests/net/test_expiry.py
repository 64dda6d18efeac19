"""A node knows when its certificate has expired."""

import subprocess
import time

import pytest

from slicefarm.model.nodes import Node
from slicefarm.net.expiry import Expiry


def test_a_node_goes_by_the_certificate_that_it_started_with(tmp_path, monkeypatch, caplog):
    def make(days):
        flags = ["-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=a", "-days", days]
        subprocess.run(["openssl", "req", *flags, "-keyout", file, "-out", file], check=True, capture_output=True)

    file = tmp_path / "host.pem"
    make("1")
    expiry = Expiry(Node(name="a", port=1, data_dir="a", tls=True, certificate=str(file)), None)
    assert not expiry.has_passed()
    make("9")
    later = time.time() + 2 * 86400
    monkeypatch.setattr(time, "time", lambda: later)
    assert expiry.has_passed()
    assert "certificate has expired" in caplog.text
    assert not Expiry(Node(name="a", port=1, data_dir="a", tls=True), None).has_passed()


@pytest.mark.parametrize(
    ("roots_days", "intermediates_days", "has_passed"),
    [([9], [9], False), ([1], [9], True), ([9], [1], True), ([1, 9], [9, 1], False), ([9, "new key", 1], [9], True)],
)
def test_a_certificate_ends_with_its_issuers(tmp_path, monkeypatch, roots_days, intermediates_days, has_passed):
    def make(name, days, issuer=None):
        """The same name keeps its key."""
        key, file = tmp_path / f"{name}.key", tmp_path / f"{name}.pem"
        if days == "new key":
            return key.unlink() or ""
        flags = ["-key", key] if key.exists() else ["-newkey", "ed25519", "-nodes", "-keyout", key]
        flags += ["-CA", tmp_path / f"{issuer}.pem", "-CAkey", tmp_path / f"{issuer}.key"] if issuer else []
        flags += ["-x509", "-subj", f"/CN={name}", "-days", str(days), "-out", file]
        subprocess.run(["openssl", "req", *flags], check=True, capture_output=True)
        return file.read_text()

    (authority := tmp_path / "authority").write_text(
        "".join([make("other", 1), *(make("root", n) for n in roots_days)])
    )
    intermediates = "".join(make("intermediate", days, "root") for days in intermediates_days)
    (chain := tmp_path / "chain").write_text(make("host", 9, "intermediate") + intermediates)
    expiry = Expiry(Node(name="a", port=1, data_dir="a", tls=True, certificate=str(chain)), str(authority))
    assert not expiry.has_passed()
    later = time.time() + 2 * 86400
    monkeypatch.setattr(time, "time", lambda: later)
    assert expiry.has_passed() == has_passed
