"""Upgrading one node at a time. The next release is played by this one, with one more cluster version."""

import contextlib
import http.server
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from slicefarm.ledger.files import write_file
from slicefarm.ledger.formats import STAMP_FILE, read_stamp
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.config import load_config
from slicefarm.model.versions import KNOWN
from tests.system.farm import Farm, problem_code
from tests.system.scans import random_scan
from tests.waiting import eventually

THIS, NEXT = KNOWN.newest, KNOWN.newest + 1
NEXT_RELEASE = f"""
from slicefarm.model import recipe, versions
versions.KNOWN, recipe.SOFTWARE = versions.Span({THIS}, {NEXT}), "slicefarm next"
from slicefarm.cli import main
main()
"""


@pytest.fixture
def farm(start_cluster):
    with contextlib.closing(Farm(start_cluster(workers=1, stores=2))) as farm:
        yield farm


def install(farm, name, program):
    argv = farm.nodes[name]["argv"]
    farm.nodes[name]["argv"] = [sys.executable, *program, *argv[argv.index(farm.nodes[name]["role"]) :]]


def roll(farm, name, program=("-c", NEXT_RELEASE)):
    before = releases(farm)[name]
    farm.kill(name)
    install(farm, name, program)
    farm.restart(name)
    eventually(lambda: releases(farm).get(name) not in (None, before) and releases(farm).keys() == farm.nodes.keys())


def releases(farm):
    return {node["name"]: node["release"] for node in farm.get("/v1/cluster/versions").json()["nodes"]}


def stamps(farm):
    return {read_stamp(Path(node["data_dir"])) for node in farm.nodes.values() if node["role"] != "worker"}


def command(farm, name):
    return subprocess.run(["slicefarm", name, "--cluster", farm.file], capture_output=True, text=True)


def test_releases_mix_and_a_node_can_go_back_until_the_operator_finalises(farm):
    this_release = ("-m", "slicefarm")
    farm.open(scan := random_scan())
    for place, name in enumerate(farm.nodes):
        if place:
            assert name in farm.ask("POST", "/v1/cluster/finalize").json()["detail"]
        roll(farm, name)
        farm.send(scan, scan.slots[place :: len(farm.nodes)])
    farm.check(scan)
    assert stamps(farm) == {THIS}

    roll(farm, "store-0", this_release)
    farm.run(random_scan())
    assert "since store-0 runs slicefarm 0." in command(farm, "versions").stdout
    farm.kill("store-0")
    refusal = farm.ask("POST", "/v1/cluster/finalize")
    assert problem_code(refusal, 409) == "conflict" and "store-0 does not answer" in refusal.text

    install(farm, "store-0", ("-c", NEXT_RELEASE))
    farm.restart("store-0")
    eventually(lambda: releases(farm)["store-0"])
    assert f"has version {NEXT}" in command(farm, "finalize").stdout
    eventually(lambda: stamps(farm) == {NEXT})
    farm.run(random_scan())

    farm.kill("store-0")
    install(farm, "store-0", this_release)
    ended = subprocess.run(farm.nodes["store-0"]["argv"], capture_output=True, text=True)
    assert ended.returncode and "Upgrade slicefarm" in ended.stderr
    write_file(Path(farm.nodes["store-0"]["data_dir"]) / STAMP_FILE, THIS)  # As on a disk from before the upgrade.
    with running(farm.nodes["store-0"]["argv"], farm.file.with_name("late.log")) as log:
        eventually(lambda: "ledger-0 runs slicefarm next" in log() and f"in a cluster of version {NEXT}" in log())


@contextlib.contextmanager
def running(argv, log):
    with log.open("w") as out, subprocess.Popen(argv, stderr=out) as process:
        try:
            yield log.read_text
        finally:
            process.terminate()


class EarlierNode(http.server.BaseHTTPRequestHandler):
    """It answers without a handshake, as nodes up to 0.8.0 do."""

    def do_POST(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\nConnection: close\r\n\r\n\xc0")

    do_GET = do_POST


@pytest.mark.parametrize("coordinators", [1, 2], ids=["sqlite", "etcd"])
def test_a_node_among_those_of_an_earlier_release_leaves_its_folder_to_that_release(tmp_path, coordinators):
    with local_cluster(tmp_path, LocalPlan(workers=1, worker_cores=1, stores=2, coordinators=coordinators)):
        config = load_config(tmp_path / "config.toml")
    for node in (config.stores[0], config.coordinators[0], config.ledgers[0]):
        write_file((folder := Path(node.data_dir)) / STAMP_FILE, 5)
        before = {file: file.stat().st_mtime_ns for file in folder.rglob("*") if file.is_file()}
        argv = ["slicefarm", node.role, "--name", node.name, "--config", tmp_path / "config.toml"]
        with contextlib.ExitStack() as stack:
            for other in (other for other in config.nodes if other is not node):
                server = stack.enter_context(http.server.ThreadingHTTPServer((other.host, other.port), EarlierNode))
                threading.Thread(target=server.serve_forever, args=[0.02]).start()
                stack.callback(server.shutdown)
            log = stack.enter_context(running(argv, tmp_path / "alone.log"))
            words = "Leaving this folder as it is" if node.role == "ledger" else "ledger-0 runs slicefarm 0.8.0 or"
            eventually(lambda: words in log())  # noqa: B023
        assert read_stamp(folder) == 5
        assert {file.name for file, at in before.items() if file.stat().st_mtime_ns != at} <= {"node.lock"}
