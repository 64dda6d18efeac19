"""Restarting nodes one at a time, as the manual says, while a beamline works."""

import contextlib
import itertools
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from slicefarm.local.readiness import wait_until_whole
from slicefarm.model.config import load_config
from tests.system.scans import random_scan
from tests.system.test_series import begin, finish, random_series, send, volume
from tests.waiting import eventually

_VOLUMES, _WINDOW = 5, 12
TIERS = [
    pytest.param({"coordinators": 1, "stores": 2}, id="sqlite"),
    pytest.param({"coordinators": 2, "stores": 3}, id="etcd"),
]


def ready(farm):
    wait_until_whole(load_config(farm.file.with_name("config.toml")), timeout_s=120)


def restart(farm, name, **environment):
    farm.kill(name, signal.SIGTERM)
    if is_worker := farm.nodes[name]["role"] == "worker":
        eventually(lambda: name not in releases(farm), patience_s=60)
    farm.restart(name, **environment)
    if is_worker:
        eventually(lambda: name in releases(farm), patience_s=120)
    else:
        ready(farm)


def releases(farm):
    return {node["name"]: node["release"] for node in farm.get("/v1/cluster/versions").json()["nodes"]}


@contextlib.contextmanager
def beamline(farm):
    """Keeps a series and a scan running. It yields a list, which gets the scans and the series' volumes.

    Any refusal but "try again" fails the test.
    """
    stop, sent = threading.Event(), []

    def work():
        for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            scan = random_scan(rows=2, columns=512, angles=128) if number % 4 == 3 else random_scan(rows=6 + number % 9)
            begin(farm, series := random_series(_VOLUMES * _WINDOW, rows=3 + number % 5, window=_WINDOW))
            farm.open(scan)
            for turn in range(_VOLUMES):
                send(farm, series, range(turn * _WINDOW, (turn + 1) * _WINDOW))
                farm.send(
                    scan, scan.slots[len(scan.slots) * turn // _VOLUMES : len(scan.slots) * (turn + 1) // _VOLUMES]
                )
                stop.wait(0.6)
            assert finish(farm, series, _VOLUMES * _WINDOW).ok
            sent.extend([scan, *(volume(series, each) for each in range(_VOLUMES))])

    with ThreadPoolExecutor(1) as thread:
        working = thread.submit(work)
        try:
            yield sent
        finally:
            stop.set()
            working.result()
