"""Nodes join, move and leave while scans run, and no other node is restarted or given a new file."""

import contextlib
import json
import select
import shutil
import socket
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from slicefarm import Client, ScanSettings
from slicefarm.client.homes import IngestUrls
from slicefarm.client.ingest import Ingest
from slicefarm.client.retries import Retrier
from slicefarm.local.ports import Ports
from slicefarm.model.api import Accepted
from slicefarm.model.config import load_config
from slicefarm.model.errors import unavailable
from tests.simulated import simulated
from tests.system.commands import refusal, slicefarm, succeeds
from tests.system.farm import Farm, found_in
from tests.system.scans import random_scan
from tests.waiting import eventually


class Growing(Farm):
    """With the operator's own file, which only new nodes are started on."""

    def __init__(self, file, ports):
        super().__init__(file)
        self.config, self.toml, self._ports = load_config(file.with_name("config.toml")), None, ports

    def start(self, name, **fields):
        role = name.partition("-")[0]
        nodes = {node.name: node for node in getattr(self.config, f"{role}s")}
        fields |= {"port": self._ports.claim_any()} | ({"machine": name} if role == "store" else {})
        fields |= {"peer_port": self._ports.claim_any()} if role == "ledger" else {}
        folder = self.file.with_name(f"{name}-at-{fields['port']}")
        nodes[name] = replace(next(iter(nodes.values())), name=name, data_dir=str(folder), **fields)
        self.config, self.toml = replace(self.config, **{f"{role}s": [*nodes.values()]}), folder.with_suffix(".toml")
        self.toml.write_bytes(msgspec.toml.encode(self.config))
        argv = [sys.executable, "-m", "slicefarm", role, "--config", self.toml, "--name", name]
        self.nodes[name] = {"name": name, "argv": argv, "data_dir": folder}
        self.restart(name)
        if role == "coordinator":
            self.endpoints.append(nodes[name].url)
            self.file.write_text(json.dumps(json.loads(self.file.read_text()) | {"endpoints": self.endpoints}))

    def join(self, *names):
        succeeds("join", *names, "--config", self.toml)

    def leave(self, *names):
        succeeds("leave", *names, "--cluster", self.file)

    def destroy(self, *names):
        for name in names:
            self.kill(name)
            shutil.rmtree(self.nodes.pop(name)["data_dir"])

    def wait_until_well(self):
        eventually(lambda: self.cluster()["health"]["level"] == "ok", patience_s=120)


@pytest.fixture
def growing(start_cluster):
    with Ports() as ports, contextlib.ExitStack() as stack:
        yield lambda **plan: stack.enter_context(
            contextlib.closing(Growing(start_cluster(workers=1, store_cores=1, **plan), ports))
        )


def test_every_store_and_the_coordinator_are_replaced_during_a_scan(growing):
    farm, old, live = growing(stores=2, tls=True), random_scan(), random_scan(angles=60)
    farm.run(old)
    farm.open(live)
    farm.send(live, live.slots[:20])
    assert "could lead" in refusal("leave", "coordinator-0", "--cluster", farm.file)
    for name in (new := ["store-7", "store-8", "coordinator-7"]):
        farm.start(name)
    farm.join(*new)
    farm.send(live, live.slots[20:40])
    farm.leave("store-0", "store-1", "coordinator-0")
    farm.destroy("store-0", "store-1", "coordinator-0")

    farm.ingest = farm.declare(live).json()["ingest"]
    farm.send(live, live.slots[40:])
    farm.check(live)
    farm.check(old)
    assert [store["name"] for store in farm.cluster()["stores"]] == new[:2]
    succeeds("ready", "--config", farm.toml)


def test_a_worker_finds_a_leader_that_its_file_lacks(growing):
    farm = growing(stores=2)
    farm.start("coordinator-7")
    farm.join("coordinator-7")
    farm.kill("coordinator-0")
    farm.run(random_scan())
    farm.restart("coordinator-0")
    for worker in (name for name in farm.nodes if name.startswith("worker")):
        farm.kill(worker)
        farm.restart(worker)
    farm.run(random_scan())


def test_a_copy_at_other_addresses_calls_no_node_that_had_joined_its_original(growing, tmp_path):
    farm, joined, copy = growing(stores=2), ["coordinator-7", "store-7"], tmp_path / "copy.toml"
    original = farm.config
    for name in joined:
        farm.start(name)
    farm.join(*joined)
    eventually(lambda: all(Path(node.data_dir, "members").exists() for node in original.stores))
    for name in farm.nodes:
        farm.kill(name)
    with Ports() as ports, contextlib.ExitStack() as stack:
        addresses = [(node.host, node.port) for node in farm.config.nodes if node.name in joined]
        listeners = [stack.enter_context(socket.create_server(address)) for address in addresses]
        roles = ("ledgers", "coordinators", "stores")
        moved = {role: [replace(it, port=ports.claim_any()) for it in getattr(original, role)] for role in roles}
        copy.write_bytes(msgspec.toml.encode(config := replace(original, **moved)))
        for node in config.nodes:
            argv = [sys.executable, "-m", "slicefarm", node.role, "--config", copy, "--name", node.name]
            farm.nodes[node.name]["argv"] = argv
            farm.restart(node.name)
        ready = slicefarm("ready", "--config", copy, "--patience-s", 60)
        assert not select.select(listeners, [], [], 0)[0]
        assert not ready.returncode


def test_a_ledger_member_moves_and_the_others_find_it_after_a_power_cut_with_their_old_files(growing):
    farm, scan = growing(stores=2, coordinators=2, tls=True), random_scan()
    farm.run(scan)
    farm.wait_until_well()
    farm.destroy("ledger-0")
    farm.start("ledger-0", host="127.0.0.2")
    farm.join("ledger-0")
    eventually(lambda: all(Path(farm.nodes[name]["data_dir"], "members").exists() for name in ("ledger-1", "ledger-2")))
    for act in (farm.kill, farm.restart):
        for name in farm.nodes:
            act(name)
    farm.check(scan)
    farm.wait_until_well()
    farm.start("coordinator-2")  # Its file has the member's new address, and the leader's does not.
    farm.join("coordinator-2")
    eventually(lambda: "coordinators  3 of 3 up" in slicefarm("health", "--cluster", farm.file).stdout)
    farm.kill("ledger-1")
    farm.run(random_scan())


def test_a_ledger_member_moves_although_the_leader_has_the_new_file_already(growing):
    (farm := growing(stores=2, coordinators=2)).wait_until_well()
    farm.destroy("ledger-0")
    farm.start("ledger-0")
    for name in "coordinator-0", "coordinator-1":
        farm.kill(name)
        (argv := farm.nodes[name]["argv"])[argv.index("--config") + 1] = farm.toml
        farm.restart(name)
    farm.join("ledger-0")
    farm.wait_until_well()


@simulated()
def test_a_small_scan_and_its_slices_go_to_one_pair_of_stores_in_two_racks(start_farm):
    farm, scan = start_farm(workers=1, stores=5, racks=3), random_scan(rows=8, columns=64, angles=100)
    with Client.from_file(farm.file) as client, ThreadPoolExecutor(4) as senders:
        client.open(scan.name, msgspec.convert(scan.settings, ScanSettings))
        list(senders.map(lambda it: client.put_frame(scan.name, *it, scan.frames[it[0]][it[1]]), scan.slots))
        client.wait(scan.name)
    eventually(lambda: not farm.cluster()["audits_pending"])
    indexes = found_in(farm.file.parent, "*/store-*/blobs/*/index")
    for kind in ("projections", "slices"):
        held = sorted((index.read_text().count(kind), farm.nodes[index.parts[-4]]["rack"]) for index in indexes)
        assert held[-1][0] + held[-2][0] > 0.7 * sum(count for count, _ in held), held  # A slow sync makes it hedge.
        assert held[-1][1] != held[-2][1]


def test_a_store_that_listens_elsewhere_than_it_is_dialled_says_there_that_it_is_fit(growing):
    farm = growing(stores=2)
    farm.start("store-7", listen="127.0.0.2")

    def is_fit():
        with contextlib.suppress(OSError):
            return farm.http.get(f"http://127.0.0.2:{farm.config.stores[-1].port}/healthz", timeout=30).ok

    eventually(is_fit)


async def test_a_sender_finds_the_stores_that_have_replaced_all_of_its_own():
    async def ask_again():
        return Accepted(["new-a", "new-b", "spare"], preferred=2)

    async def request(_method, url, *_, **__):
        if url.startswith("old"):
            raise unavailable("It is gone.") from ConnectionRefusedError()
        reached.append(url)

    reached, ingest = [], Ingest(Mock(request=request, exchange=request), Retrier(60))
    await ingest.put(IngestUrls(Accepted(["old-a", "old-b"]), ask_again), "/v1/scans/g/a/flats/0", b"xy", {}, 2)
    await ingest.close()
    assert reached in (["new-a"], ["new-b"])
