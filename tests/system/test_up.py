"""`slicefarm up` and the node commands."""

import json
import os
import shutil
import signal
import socket
import stat
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from slicefarm.local.ports import Ports
from slicefarm.model.config import load_config
from tests.system.commands import refusal, slicefarm, starting_up, up
from tests.system.scans import random_scan
from tests.waiting import eventually


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM], ids=["SIGINT", "SIGTERM"])
def test_up_describes_its_nodes_and_stops_them_all_even_paused_ones(tmp_path, number):
    with up(tmp_path / "a földer", "--workers", "3", "--stores", "2", "--link-mb-s", "10") as (farm, process):
        roles = sorted(node["role"] for node in farm.nodes.values())
        assert roles == ["coordinator", "ledger", "store", "store", "worker", "worker", "worker"]
        for node in farm.nodes.values():
            assert os.getpgid(node["pid"]) == node["pid"]
            assert Path(node["data_dir"]).is_dir()
        for file in (farm.file, farm.file.with_name("config.toml")):
            assert stat.S_IMODE(file.stat().st_mode) == 0o600
        children = psutil.Process(process.pid).children(recursive=True)

        farm.signal("store-0", signal.SIGSTOP)
        farm.kill("worker-0")
        process.send_signal(number)
        assert process.wait(60) == 0
        assert not any(child.is_running() for child in children)
        assert not farm.file.exists()


def test_a_signal_during_start_up_leaves_nothing_running(tmp_path):
    with starting_up(tmp_path, "--workers", "8") as process:
        eventually(psutil.Process(process.pid).children)
        process.terminate()
        assert process.wait(60) == 0
    config = str(tmp_path / "config.toml")
    assert not [other for other in psutil.process_iter(["cmdline"]) if config in (other.info["cmdline"] or [])]


@pytest.mark.parametrize("coordinators", ["1", "2"], ids=["sqlite", "etcd"])
def test_reopening_keeps_the_token_the_slices_and_an_unfinished_scan(tmp_path, coordinators):
    finished, unfinished = random_scan(), random_scan(angles=20)
    with up(tmp_path, "--coordinators", coordinators, "--stores", "2") as (first, _):
        first.run(finished)
        published = first.publications(finished)
        first.open(unfinished)
        first.send(unfinished, unfinished.slots[:-3])

    with up(tmp_path, "--coordinators", coordinators, "--workers", "1", "--placement", "nodes") as (second, _):
        assert second.http.headers == first.http.headers
        second.check(finished)
        assert second.publications(finished) == published
        second.ingest = second.declare(unfinished).json()["ingest"]
        second.send(unfinished, unfinished.slots[-3:])
        second.check(unfinished)
        eventually(lambda: second.cluster()["health"]["level"] == "ok")  # The second worker is not missed.

    config = (tmp_path / "config.toml").read_bytes()
    assert "--stores 3 or more" in refusal("up", "--dir", tmp_path, "--coordinators", coordinators, "--stores", "2")
    assert (tmp_path / "config.toml").read_bytes() == config


def test_reopening_keeps_the_slices_when_the_ports_of_etcd_were_taken_meanwhile(tmp_path):
    scan = random_scan()
    with up(tmp_path, "--coordinators", "2") as (farm, _):
        farm.run(scan)
    with Ports() as other_cluster:
        for member in load_config(tmp_path / "config.toml").ledgers:
            other_cluster.claim(member.port)
            other_cluster.claim(member.peer_port)
        with up(tmp_path, "--coordinators", "2") as (farm, _):
            farm.check(scan)
            farm.run(random_scan())


def test_a_folder_is_refused_while_its_cluster_or_a_stray_node_runs(tmp_path):
    with up(tmp_path) as (farm, process):
        assert "already running" in refusal("up", "--dir", tmp_path)
        assert farm.file.exists()
        farm.kill("store-0")
        farm.restart("store-0")
        process.terminate()
        process.wait()
        assert f"kill {farm.nodes['store-0']['pid']}" in refusal("up", "--dir", tmp_path)


def test_each_argv_starts_its_node_again_and_stores_may_be_empty(start_farm):
    farm, scan = start_farm(workers=1), random_scan()
    farm.run(scan)
    for name in farm.nodes:
        farm.kill(name)
    shutil.rmtree(farm.nodes["store-1"]["data_dir"])
    for name in farm.nodes:
        farm.restart(name)
    farm.check(scan)
    eventually(lambda: farm.cluster()["admitting"] and farm.total("healthy"))
    farm.run(random_scan())


def test_a_node_that_dies_at_start_up_is_named_with_its_log_and_no_stale_description_stays(tmp_path):
    with up(tmp_path) as (farm, _):
        stale = farm.file.read_bytes()
    farm.file.write_bytes(stale)
    shutil.rmtree(tmp_path / "ledger-0")
    (tmp_path / "ledger-0").mkdir()
    (tmp_path / "ledger-0/ledger.sqlite").mkdir()
    result = slicefarm("up", "--dir", tmp_path)
    assert result.returncode == 1
    assert "ledger-0 exited with status 1" in result.stderr
    assert (tmp_path / "logs/ledger-0.log").read_text().splitlines()[-1] in result.stderr
    assert not (tmp_path / "cluster.json").exists()


def test_without_etcd_up_says_so_and_leaves_the_folder_usable(tmp_path):
    result = slicefarm("up", "--dir", tmp_path, "--coordinators", 2, env={"PATH": str(Path(sys.executable).parent)})
    assert (result.returncode, "etcd on PATH" in result.stderr) == (1, True)
    assert not (tmp_path / "config.toml").exists()


def test_mistakes_in_node_commands_get_one_line(cluster_file, tmp_path):
    config = cluster_file.with_name("config.toml")
    assert "Cannot use the configuration" in refusal("store", "--config", tmp_path / "none.toml", "--name", "store-0")
    assert "store-0, store-1, store-2" in refusal("store", "--config", config, "--name", "store-9")
    assert "cores" in refusal("worker", "--config", config, "--cores", 0)
    assert "Cannot keep a cluster" in refusal("up", "--dir", config)


@pytest.mark.parametrize("role", ["coordinator", "store", "ledger"])
def test_a_second_copy_of_a_node_finds_its_port_in_use_and_does_no_harm(start_farm, role):
    farm, scan = start_farm(), random_scan()
    farm.open(scan)
    farm.send(scan, scan.slots[:-1])
    assert "is in use" in refusal(role, "--config", farm.file.with_name("config.toml"), "--name", f"{role}-0")
    farm.send(scan, scan.slots[-1:])
    farm.check(scan)


def test_a_worker_joins_under_its_host_name_with_its_flags_and_leaves_on_sigterm(start_farm):
    farm = start_farm(workers=1)
    config = farm.file.with_name("config.toml")
    assert load_config(config).workers.cores == 1
    with subprocess.Popen(["slicefarm", "worker", "--config", config, "--cores", "3"]) as worker:
        try:
            assert eventually(lambda: farm.workers().get(socket.gethostname()))["cores"] == 3
        finally:
            worker.terminate()
    assert worker.returncode == 0


def test_describe_gives_clients_what_up_does(cluster_file):
    described = json.loads(slicefarm("describe", "--config", cluster_file.with_name("config.toml")).stdout)
    assert described == {key: json.loads(cluster_file.read_text())[key] for key in ("endpoints", "token")}


def test_the_documented_configuration_is_valid_once_it_has_a_secret(tmp_path):
    example, config = (Path(__file__).parents[2] / "deploy/cluster.toml").read_text(), tmp_path / "cluster.toml"
    config.write_text(example)
    assert "secret" in refusal("describe", "--config", config)
    config.write_text(example.replace("REPLACE", "0" * 64))
    assert load_config(config).uses_etcd


def test_the_command_line_loads_no_heavy_module():
    listing = "import sys, slicefarm.cli; print(*sys.modules)"
    modules = subprocess.run([sys.executable, "-c", listing], capture_output=True, text=True, check=True).stdout.split()
    assert not {"numpy", "h5py", "aiohttp", "PIL"} & set(modules)
