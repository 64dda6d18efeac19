import math
import os
import socket

import msgspec
import psutil
import pytest

from slicefarm.local.layout import lay_out
from slicefarm.local.plan import LocalPlan
from slicefarm.local.ports import HOST, Ports
from slicefarm.model.config import WorkerSettings
from slicefarm.model.errors import Problem


@pytest.fixture
def configure(tmp_path):
    def configure(previous=None, **plan):
        with Ports() as ports:
            return lay_out(tmp_path, LocalPlan(**plan), previous, ports)

    return configure


def test_a_reserved_port_refuses_callers_and_other_clusters_but_takes_its_node():
    with Ports() as ours, Ports() as theirs:
        port = ours.claim_any()
        for _ in range(2):
            assert not theirs.claim(port)
            with pytest.raises(ConnectionRefusedError):
                socket.create_connection((HOST, port))
            with socket.create_server((HOST, port)), socket.create_connection((HOST, port)):
                pass


def test_a_port_with_a_listener_is_not_reserved():
    with socket.create_server((HOST, 0)) as listener, Ports() as ports:
        assert not ports.claim(listener.getsockname()[1])


def test_each_store_is_a_machine_with_a_share_of_the_disk(configure):
    stores = configure(workers=1, stores=2, placement="nodes").stores
    assert [(store.machine, store.zone) for store in stores] == [
        ("store-0", "tier"),
        ("store-1", "tier"),
        ("worker-0", "nodes"),
        ("worker-1", "nodes"),
    ]
    assert sum(store.disk_share for store in stores) == pytest.approx(1)


@pytest.mark.parametrize("workers", [1, 3, 256])
def test_workers_share_the_machine(configure, workers):
    settings = configure(workers=workers).workers
    assert workers * settings.cores <= max(workers, len(os.sched_getaffinity(0)))
    assert workers * (settings.memory_mb + settings.staging_mb) * 1e6 < 0.7 * psutil.virtual_memory().total
    assert workers * settings.limit_share == pytest.approx(0.5)


def test_overrides_reach_the_configuration(configure):
    overrides = WorkerSettings(memory_mb=5, chunk_angles=7)
    config = configure(worker_cores=3, gups=2, worker_settings=overrides, task_rows=8, stall_after_s=1)
    assert config.workers == WorkerSettings(
        cores=3, gups=2, memory_mb=5, limit_share=0.25, reserve_mb=0, chunk_angles=7
    )
    assert (config.task_rows, config.stall_after_s) == (8, 1)


def test_reopening_with_more_keeps_the_secret_and_the_addresses(tmp_path):
    with Ports() as ports:
        first = lay_out(tmp_path, LocalPlan(coordinators=2), None, ports)
        ports.close()
        second = lay_out(tmp_path, LocalPlan(coordinators=3, stores=4, placement="nodes", link_mb_s=5), first, ports)
    assert (second.secret, second.ledgers) == (first.secret, first.ledgers)
    assert second.coordinators[:2] == first.coordinators


def test_a_node_whose_port_was_taken_moves(configure):
    first = configure(coordinators=2)
    with Ports() as other:
        other.claim(first.stores[0].port)
        assert configure(first, coordinators=2).stores[0].port != first.stores[0].port
        other.claim(first.ledgers[1].peer_port)
        assert configure(first, coordinators=2).ledgers[1].peer_port != first.ledgers[1].peer_port


@pytest.mark.parametrize(
    ("before", "after", "advice"),
    [
        ({"stores": 4}, {"stores": 3}, "--stores 4 or more"),
        ({"coordinators": 1}, {"coordinators": 2}, "--coordinators 1"),
        ({"coordinators": 3}, {"coordinators": 1}, "--coordinators 2 or more"),
        ({"placement": "nodes"}, {"placement": "tier"}, "--placement nodes --workers 2"),
        ({"placement": "nodes", "workers": 4}, {"placement": "nodes", "workers": 3}, "--workers 4 or more"),
    ],
)
def test_reopening_is_refused_where_it_would_lose_data(configure, before, after, advice):
    with pytest.raises(Problem, match=advice):
        configure(configure(**before), **after)


@pytest.mark.parametrize(
    "plan",
    [{"workers": 0}, {"stores": 1}, {"coordinators": 0}, {"worker_cores": 0}, {"gups": math.nan}, {"link_mb_s": -1}],
)
def test_a_senseless_plan_is_refused_by_the_name_of_its_flag(plan):
    with pytest.raises(Problem, match=f"--{next(iter(plan)).replace('_', '-')} is"):
        LocalPlan(**plan)


@pytest.mark.parametrize("left", ["nothing", "another cluster", "the original"])
def test_a_copy_leaves_the_ports_to_its_stopped_original_and_a_moved_folder_keeps_them(configure, tmp_path, left):
    first = configure()
    if left != "nothing":
        (tmp_path / "config.toml").write_bytes(msgspec.toml.encode(first if left == "the original" else configure()))
    with Ports() as ports:
        second = lay_out(tmp_path / "elsewhere", LocalPlan(), first, ports)
    shared = {node.port for node in first.nodes} & {node.port for node in second.nodes}
    assert bool(shared) == (left != "the original")
