"""What each role's file holds, and what its keys open on a running cluster."""

import contextlib
import json
import stat
from pathlib import Path

import msgspec
import numpy as np
import pytest
from cryptography import x509
from cryptography.x509.oid import ExtendedKeyUsageOID

from slicefarm.access.tokens import Holder, seal
from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.client import Stores
from slicefarm.blobs.format import pack_blocks
from slicefarm.blobs.protocol import Link
from slicefarm.ledger.client import open_ledger
from slicefarm.model.config import load_config
from slicefarm.model.credentials import Credentials, Key, LinkKey, RoleKey
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import Node
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import OPEN, ScanKeys
from slicefarm.net.calls import node_session
from slicefarm.net.certificates import _key
from slicefarm.net.handshake import VERSION_HEADER, Handshake
from slicefarm.net.rpc import RpcConnection
from tests.access.rehearsal import DEPLOY
from tests.access.test_groups import member
from tests.system.commands import refusal, succeeds
from tests.system.farm import problem_code, scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually

ROLES = ("coordinator", "ledger", "store", "worker")
SECRET = "a secret that no role's file may give away"
BESIDES_COORDINATORS = {
    ("store", "POST", "/greetings"): {"store", "worker"},
    ("store", "POST", "/bands"): {"worker"},
    ("store", "POST", "/manifests"): {"store"},
    ("store", "POST", "/remains"): {"store"},
    ("store", "POST", "/second-receipts"): {"store"},
    ("store", "POST", "/receipts"): set(),
    **{("store", "POST", f"/{path}"): set() for path in ("rescues", "burials", "tombstones", "revocations")},
    **{("ledger", "POST", f"/{path}"): set() for path in ("backup", "without")},
    ("store", "PUT", "/pairs/ab/slices.0.cd"): {"worker"},
    ("store", "PUT", "/previews/ab/previews.0.cd"): {"worker"},
    ("store", "PUT", "/copies/ab/flats.0.cd"): {"store"},
    ("store", "PUT", "/pairs/ab/flats.0.cd"): set(),
    ("store", "PUT", "/pairs/ab/slices.0.cd,projections.0.cd"): set(),
    ("store", "PUT", "/previews/ab/slices.0.cd"): set(),
    **{("store", "POST", f"/{path}"): set() for path in ("scans", "listings", "transfers", "drops", "erasures")},
    **{
        ("store", "POST", f"/archive/identity-0/{path}"): set()
        for path in ("disks", "claims", "writes", "checks", "scans", "listings", "finds", "erasures")
    },
    ("store", "POST", "/a-later-route"): set(),
    ("coordinator", "GET", "/rpc"): {"store", "worker"},
    ("ledger", "GET", "/rpc"): {"store"},
    ("ledger", "POST", "/status"): {"ledger"},
    ("ledger", "POST", "/seats/remove"): {"ledger"},
    ("ledger", "POST", "/txn"): set(),
    ("ledger", "GET", "/trials/rpc"): {"ledger"},
    ("coordinator", "GET", "/trials/rpc"): set(),
}


def config_of(farm, role):
    """The file that `up` gave this role."""
    argv = farm.nodes[f"{role}-0"]["argv"]
    return load_config(Path(argv[argv.index("--config") + 1]))


def token(farm, caller, server):
    config = config_of(farm, caller)
    key = RoleKey(config.keys.role_key) if config.keys else Credentials(config.secret).of(caller)
    return key.token_for(server, "127.0.0.1")


def status(farm, bearer, server, method, path):
    url = getattr(config_of(farm, "coordinator"), f"{server}s")[0].url
    headers = {"Authorization": f"Bearer {bearer}", VERSION_HEADER: Handshake().header}
    return farm.http.request(method, url + path, headers=headers, timeout=20).status_code


def link_of(farm, scan, place):
    location = farm.ask("GET", f"{scan_path(scan.name)}/{place}", allow_redirects=False).headers["Location"]
    return location, Link.from_text(location.split("/")[-2])


@pytest.mark.parametrize("caller", ROLES)
def test_each_role_gets_in_at_the_routes_of_its_job_and_at_no_other(farm, caller):
    tokens = {server: token(farm, caller, server) for server in ROLES}
    for route, allowed in BESIDES_COORDINATORS.items():
        answered = status(farm, tokens[route[0]], *route)
        assert (answered not in (401, 403)) if caller in {"coordinator", *allowed} else answered == 403, route
    for server in ("coordinator", "store"):
        for method, path in (("GET", "/metrics"), ("DELETE", "/v1/scans/g/a"), ("PUT", "/v1/tokens/g/a")):
            assert status(farm, tokens[server], server, method, path) == 401


def test_a_token_that_one_role_was_shown_opens_no_other(farm):
    for server, method, path in BESIDES_COORDINATORS:
        for shown_to in {*ROLES} - {server}:
            assert status(farm, token(farm, "coordinator", shown_to), server, method, path) == 401


@pytest.mark.parametrize("role", ["ledger", "store", "worker"])
def test_nothing_in_a_roles_file_is_or_makes_a_token_for_the_api(farm, role):
    keys = config_of(farm, role).keys
    with member(farm) as own:
        own.run(scan := random_scan(f"{own.group}/scan"))
        holder, (location, link) = Holder(own.group, own.token.split(".")[2]), link_of(farm, scan, "slices/0")
    for text in filter(None, [keys.role_key, keys.link_key, *keys.callers]):
        for bearer in (text, Credentials(text).operator_token, seal(Key(text), holder)):
            for server in ("coordinator", "store"):
                assert status(farm, bearer, server, "PUT", f"{scan_path(scan.name)}/flats/0") == 401
        signed = farm.http.get(location.partition("/links/")[0] + link.path(LinkKey(text)), timeout=20)
        assert signed.status_code == (200 if (role, text) == ("store", keys.link_key) else 401)


async def test_stores_and_workers_cannot_speak_for_each_other(farm):
    for role, paths in (("worker", ["/stores"]), ("store", ["/workers", "/results", "/searches", "/previews"])):
        config = config_of(farm, role)
        url = config.coordinators[0].url
        async with node_session(config) as session, contextlib.aclosing(RpcConnection(session, url)) as connection:
            for path in paths:
                with pytest.raises(Problem, match=f"A {role} may not"):
                    await connection.call(path, [], object, 20)


async def test_a_store_can_only_add_a_frames_record_to_the_ledger(farm, tmp_path):
    keys, outsider = ScanKeys("ab"), Node(name=tmp_path.name, port=1, data_dir=str(tmp_path))
    frame, published = RecordSet("ab").blocks + "flats/00000000", RecordSet("ab").prefix + "slices/0"
    async with open_ledger(config_of(farm, "store"), outsider) as ledger:
        assert await ledger.add({frame: {0: b"x"}}, {keys.open: OPEN}) is None
        for key, index, expect in (frame, 0, {}), (frame, 64, {keys.open: OPEN}), (published, 0, {keys.open: OPEN}):
            with pytest.raises(Problem, match="A store may not"):
                await ledger.add({key: {index: b"x"}}, expect)
        for refused in (
            {"expect": {keys.open: OPEN, frame: None}, "put": {frame: b"x"}},
            {"expect": {keys.open: OPEN}, "put": {frame: b"x"}},
            {"expect": {keys.open: OPEN, frame: b"old"}, "put": {frame: b"x"}},
            {"expect": {frame: None}, "put": {frame: b"x"}},
            {"expect": {keys.open: OPEN, published: None}, "put": {published: b"x"}},
            {"expect": {"proofs/g/a": None}, "put": {"proofs/g/a": b"x"}},
            {"delete_prefixes": [keys.everything]},
        ):
            with pytest.raises(Problem, match="A store may not"):
                await ledger.transact(**refused)


async def test_neither_a_worker_nor_a_store_can_replace_a_saved_copy(farm):
    farm.run(scan := random_scan())
    frame = farm.get(f"{scan_path(scan.name)}/flats/0").content
    for role, place, put in (("worker", "slices/0", Stores.put_two_copies), ("store", "flats/0", Stores.put_copy)):
        config, (_, link) = config_of(farm, role), link_of(farm, scan, place)
        other = BlobBatch.of({link.blob: pack_blocks(link.blob, np.ones(64, np.float32).tobytes())})
        async with node_session(config) as session:
            for holder in link.holders:
                await put(Stores(session, config, "tier"), holder, link.scan_id, other)
    farm.check(scan)
    assert farm.get(f"{scan_path(scan.name)}/flats/0").content == frame


async def test_a_token_from_before_the_proofs_works_at_a_store_with_no_coordinator_running(start_farm, tmp_path):
    farm = start_farm(workers=1, worker_cores=1, stores=2)
    config, outsider = config_of(farm, "coordinator"), Node(name="outsider", port=1, data_dir=str(tmp_path))
    with member(farm, "g01") as own:
        own.open(scan := random_scan("g01/scan"))
        async with open_ledger(config, outsider) as ledger:
            await ledger.transact(delete_prefixes=["proofs/"])
        assert status(farm, own.token, "store", "PUT", f"{scan_path(scan.name)}/flats/0") == 503
        farm.kill("coordinator-0")
        farm.restart("coordinator-0")
        eventually(lambda: status(farm, own.token, "store", "GET", "/v1/scans/g01") == 404)
        farm.signal("coordinator-0", 9)
        farm.kill("store-0")
        farm.restart("store-0")
        own.send(scan, scan.slots)
        forged = own.token[:-1] + ("0" if own.token[-1] != "0" else "1")
        reply = own.ask(
            "PUT", f"{scan_path(scan.name)}/flats/0", own.ingest, headers={"Authorization": f"Bearer {forged}"}
        )
        problem_code(reply, 401)


@pytest.fixture(scope="module")
def written(tmp_path_factory):
    folder = tmp_path_factory.mktemp("roles")
    (folder / "cluster.toml").write_text((DEPLOY / "cluster.toml").read_text().replace("REPLACE", SECRET))
    succeeds("roles", "--config", folder / "cluster.toml", "--out", folder / "roles")
    return folder / "roles"


def test_only_coordinators_get_the_secret_and_no_private_key_is_shared(written):
    files = {str(file.relative_to(written)): file for file in written.rglob("*.toml")}
    assert {name for name, file in files.items() if SECRET in file.read_text()} == {
        "tier-a/coordinator.toml",
        "tier-b/coordinator.toml",
    }
    assert {stat.S_IMODE(file.stat().st_mode) for file in files.values()} == {0o600}
    worker = msgspec.to_builtins(load_config(files["worker.toml"]).keys)
    assert worker.keys() == {"role", "role_key", "authority"}
    assert "PRIVATE" not in json.dumps(worker)

    public_keys = {_key(Credentials(SECRET), "authority").public_key().public_numbers()}
    for host in ("tier-a", "tier-b", "tier-c"):
        for role in ("ledger", "store"):
            certificate = x509.load_pem_x509_certificate(
                load_config(files[f"{host}/{role}.toml"]).keys.identity.encode()
            )
            extension = certificate.extensions.get_extension_for_class
            assert extension(x509.SubjectAlternativeName).value.get_values_for_type(x509.DNSName) == [host]
            assert (ExtendedKeyUsageOID.CLIENT_AUTH in extension(x509.ExtendedKeyUsage).value) == (role == "ledger")
            public_keys.add(certificate.public_key().public_numbers())
    assert len(public_keys) == 7


@pytest.mark.parametrize("start", ["", "-----BEGIN CERTIFICATE-----\n"])
def test_a_certificate_replaces_no_key(written, tmp_path, start):
    command = "certificates", "--config", written / "tier-a/coordinator.toml", "--out", (out := tmp_path / "own.pem")
    succeeds(*command)
    succeeds(*command)
    out.write_text(key := f"{start}-----BEGIN PRIVATE KEY-----")
    assert "left as it is" in refusal(*command)
    assert out.read_text() == key


def test_a_file_serves_only_its_own_role_and_host(written):
    worker, store = written / "worker.toml", written / "tier-a/store.toml"
    assert "for a worker, and not" in refusal("coordinator", "--config", worker, "--name", "coordinator-a")
    assert "not for a store on tier-b" in refusal("store", "--config", store, "--name", "store-b")
    for command in (["describe"], ["certificates", "--out", written / "ca"], ["roles", "--out", written / "again"]):
        assert "with the secret" in refusal(*command, "--config", store)
    coordinator = written / "tier-a/coordinator.toml"
    assert "would replace" in refusal("roles", "--config", coordinator, "--out", written)
