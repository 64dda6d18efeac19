"""Clusters that speak TLS, as clients see them."""

import asyncio
import contextlib
import json
import ssl
import subprocess

import msgspec
import pytest
import requests
from aiohttp import web

from slicefarm import Client, Problem, ScanSettings
from slicefarm.local.cluster import local_cluster
from slicefarm.local.ports import Ports
from slicefarm.model.config import ClusterConfig
from slicefarm.model.credentials import Credentials
from slicefarm.model.nodes import LedgerNode, Node, StoreNode
from slicefarm.net.calls import call, node_session, open_session
from slicefarm.net.certificates import authority_pem
from slicefarm.net.keys import keys_of
from slicefarm.net.server import message_response
from slicefarm.net.serving import serving
from tests.plans import steady_plan
from tests.system.commands import refusal, slicefarm, succeeds
from tests.system.scans import random_scan

SECRET = "s" * 32


@pytest.fixture(scope="module")
def secure(tmp_path_factory):
    plan = steady_plan(tls=True, coordinators=2, placement="nodes", link_mb_s=500)
    with local_cluster(tmp_path_factory.mktemp("secure"), plan) as file:
        yield file


@pytest.mark.parametrize(
    ("host", "told", "url"),
    [
        ("127.0.0.1", None, "http://127.0.0.1:1"),
        ("localhost", None, "http://localhost:1"),
        ("::1", None, "http://[::1]:1"),
        ("tier-a", None, "https://tier-a:1"),
        ("192.0.2.1", None, "https://192.0.2.1:1"),
        ("tier-a", False, "http://tier-a:1"),
        ("localhost", True, "https://localhost:1"),
    ],
)
def test_only_loopback_is_plain_unless_the_configuration_says_so(host, told, url):
    assert _config(host, 1, tls=told).coordinators[0].url == url


def test_a_group_runs_a_scan_with_its_own_file_and_curl_reads_it(secure, tmp_path):
    own, authority, out = tmp_path / "g01.json", tmp_path / "authority.pem", tmp_path / "slice.npy"
    token = slicefarm("token", "g01", "--cluster", secure, "--out", own).stdout.strip()
    scan = random_scan("g01/tls", rows=300, columns=500, angles=6)  # Frames, bands and slices of several pieces.
    with Client.from_file(own) as client:
        client.open(scan.name, msgspec.convert(scan.settings, ScanSettings))
        for kind, index in scan.slots:
            client.put_frame(scan.name, kind, index, scan.frames[kind][index])
        client.wait(scan.name)
        for row in range(0, scan.rows, 7):
            assert client.slice(scan.name, row).tobytes() == scan.reference[row].tobytes()
        expected = client.slice_file(scan.name, 3)
    succeeds("certificates", "--config", secure.with_name("config.toml"), "--out", authority)
    assert "PRIVATE" not in authority.read_text() + own.read_text()
    for endpoint in json.loads(own.read_text())["endpoints"]:
        flags = ["-sSfL", "--noproxy", "*", "--cacert", authority, "-H", f"Authorization: Bearer {token}", "-o", out]
        flags += "--retry", "6"  # After a 503, which a slow ledger can cause.
        subprocess.run(["curl", *flags, f"{endpoint}/v1/scans/g01/tls/slices/3"], check=True)
        assert out.read_bytes() == expected


def test_no_node_answers_in_the_clear(secure):
    relays = msgspec.toml.decode(secure.with_name("config.toml").read_bytes())["relays"]
    for url in [*relays, *relays.values()]:
        with pytest.raises(requests.ConnectionError):
            requests.get(url.replace("https:", "http:"), timeout=20)


@pytest.mark.parametrize("mistake", ["no authority", "another cluster", "another name"])
def test_a_client_that_cannot_verify_the_cluster_says_so_without_waiting(secure, mistake):
    access = json.loads(secure.read_text())
    authority = {"no authority": None, "another cluster": authority_pem(Credentials(SECRET)).decode()}
    host = "localhost" if mistake == "another name" else "127.0.0.1"
    endpoints = [url.replace("127.0.0.1", host) for url in access["endpoints"]]
    client = Client(endpoints, access["token"], 1000, authority.get(mistake, access["authority"]))
    with client, pytest.raises(Problem, match="No endpoint could be verified"):
        client.cluster()


@pytest.mark.parametrize(
    ("host", "vouched", "accepted"),
    [
        ("localhost", ["localhost"], True),
        ("127.0.0.1", ["tier-a", "127.0.0.1"], True),
        ("localhost", ["127.0.0.1"], False),
        ("127.0.0.1", ["localhost"], False),
    ],
)
async def test_the_browsers_authority_vouches_only_for_the_clusters_hosts(host, vouched, accepted):
    credentials = Credentials(SECRET)
    authority = authority_pem(credentials, only_for=vouched).decode()
    async with _echoing(host) as config, open_session(_token(host), authority=authority) as session:
        with contextlib.nullcontext() if accepted else pytest.raises(Problem, match="subtree"):
            assert await call(session, config.coordinators[0].url, None, str, 20) == "here"
        strict = ssl.create_default_context(cadata=authority)
        strict.verify_flags |= ssl.VERIFY_X509_STRICT  # As Python 3.13 has it.
        with contextlib.nullcontext() if accepted else pytest.raises(ssl.SSLCertVerificationError, match="subtree"):
            _, writer = await asyncio.open_connection(host, config.coordinators[0].port, ssl=strict)
            writer.transport.abort()


@pytest.fixture
def facility(tmp_path):
    """A root, and a certificate for localhost alone, as a facility would make them."""
    make = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes"]
    root = ["-subj", "/CN=Facility", "-keyout", "root.key", "-out", "root.pem", "-addext", "keyUsage=keyCertSign"]
    host = ["-subj", "/CN=host", "-keyout", "host.key", "-out", "host.pem", "-CA", "root.pem", "-CAkey", "root.key"]
    host += ["-addext", "subjectAltName=DNS:localhost", "-addext", "basicConstraints=CA:false"]
    for arguments in (root, host):
        subprocess.run([*make, *arguments], cwd=tmp_path, check=True, capture_output=True)
    files = {"authority": "root.pem", "certificate": "host.pem", "private_key": "host.key"}
    return {key: str(tmp_path / name) for key, name in files.items()}


async def test_a_node_shows_the_facilitys_certificate(facility, tmp_path):
    facility_only = open_session(_token("localhost"), authority=(tmp_path / "root.pem").read_text())
    async with _echoing("localhost", **facility) as config, facility_only, node_session(config) as other_node:
        for session in (facility_only, other_node):
            assert await call(session, config.coordinators[0].url, None, str, 20) == "here"


def test_check_finds_a_certificate_that_callers_would_refuse(facility, tmp_path):
    def checked(host, **changes):
        (tmp_path / "c.toml").write_bytes(msgspec.toml.encode(_config(host, 7000, tmp_path, **facility | changes)))
        return "check", "--config", tmp_path / "c.toml"

    succeeds(*checked("localhost"))
    assert "mismatch" in refusal(*checked("127.0.0.1"))
    assert "belong together" in refusal(*checked("localhost", private_key=str(tmp_path / "root.key")))
    assert "authority must name" in refusal(*checked("localhost", authority=str(tmp_path / "root.key")))
    assert "authority must name" in refusal(*checked("localhost", authority=None))


async def test_the_file_for_browsers_lends_no_trust_to_the_facilitys_other_sites(facility, tmp_path):
    file, out = tmp_path / "c.toml", tmp_path / "out.pem"
    file.write_bytes(msgspec.toml.encode(_config("tier-a", 7000, tmp_path, **facility)))
    assert facility["authority"] in slicefarm("certificates", "--config", file, "--out", out).stdout
    async with _echoing("localhost", **facility) as other, open_session("", authority=out.read_text()) as session:
        with pytest.raises(Problem, match="certificate verify failed"):
            await call(session, other.coordinators[0].url, None, str, 20)


def _token(host):
    return Credentials(SECRET).of("coordinator").token_for("coordinator", host)


def _config(host, port, folder="", tls=True, authority=None, **files):
    def place(name, offset):
        return {"name": name, "host": host, "port": port + offset, "data_dir": f"{folder}/{name}"}

    return ClusterConfig(
        secret=SECRET,
        ledgers=[LedgerNode(**place("ledger", 1))],
        coordinators=[Node(**place("coordinator", 0), **files)],
        stores=[StoreNode(**place(f"store-{n}", n), machine=str(n)) for n in (2, 3)],
        tls=tls,
        authority=authority,
    )


@contextlib.asynccontextmanager
async def _echoing(host, **settings):
    async def answer(_):
        return message_response("here")

    with Ports() as ports:
        config = _config(host, ports.claim_any(), **settings)
        async with serving(node := config.coordinators[0], keys_of(config, node), [web.post("/", answer)], 100):
            yield config
