"""Whole racks fail, with their disks."""

import contextlib
import resource
import shutil
import signal

import pytest
import requests

from tests.system.scans import random_scan
from tests.system.test_drains import urls_of
from tests.waiting import eventually


def lose(farm, rack, roles=("store",)):
    names = [name for name, node in farm.nodes.items() if node["rack"] == rack and node["role"] in roles]
    for name in names:
        farm.kill(name)
        shutil.rmtree(farm.nodes[name]["data_dir"])
    return names


def test_a_scan_outlasts_the_loss_of_a_rack_with_the_leader_and_a_ledger_member(start_farm):
    farm, scan = start_farm(racks=3, stores=6, coordinators=3, workers=2, store_cores=1), random_scan(angles=120)
    farm.open(scan)
    farm.send(scan, scan.slots[:100])
    lose(farm, farm.nodes[farm.cluster()["leader"]]["rack"], roles=("coordinator", "ledger", "store", "worker"))
    farm.send(scan, scan.slots[100:])
    farm.check(scan)


def test_one_of_two_racks_takes_frames_alone_and_may_be_lost_once_the_other_has_caught_up(start_farm):
    farm, scan = start_farm(racks=2, stores=4, workers=1, store_cores=1), random_scan(angles=60)
    farm.open(scan)
    farm.send(scan, scan.slots[:30])
    lost = lose(farm, "rack-0")
    farm.send(scan, scan.slots[30:])
    farm.check(scan)
    for name in lost:
        farm.restart(name)
    eventually(lambda: all(store["healthy"] for store in farm.cluster()["stores"]))
    eventually(lambda: not farm.cluster()["repairs_pending"])
    lose(farm, "rack-1")
    farm.check(scan)


@pytest.mark.parametrize("is_hung", [False, True], ids=["takes no writes", "hangs"])
def test_a_wide_scan_completes_beside_a_failing_rack_which_then_catches_up(start_farm, is_hung):
    def set_failing(fails):
        for name, node in farm.nodes.items():
            if (node["rack"], node["role"]) == ("rack-0", "store") and is_hung:
                farm.signal(name, signal.SIGSTOP if fails else signal.SIGCONT)
            elif (node["rack"], node["role"]) == ("rack-0", "store"):
                resource.prlimit(node["pid"], resource.RLIMIT_FSIZE, (0 if fails else -1, -1))

    def is_answered(kind, index):
        """A write that set out before the rack was missed may wait for it. Senders then try again."""
        with contextlib.suppress(requests.Timeout):
            url = f"{farm.ingest[0]}/v1/scans/{scan.name}/{kind}/{index}"
            return farm.http.put(url, scan.frames[kind][index].tobytes(), timeout=3).ok

    farm = start_farm(racks=2, stores=4, workers=1, store_cores=1)
    farm.open(scan := random_scan(rows=4, columns=512, angles=400))
    farm.send(scan, scan.slots[:300])
    farm.ingest = urls_of(farm, "store-1")
    set_failing(True)
    eventually(lambda: is_answered(*scan.slots[300]))
    farm.send(scan, scan.slots[300:])
    farm.wait(scan)
    set_failing(False)
    eventually(lambda: farm.cluster()["health"]["level"] == "ok" and not farm.cluster()["audits_pending"], 120)
    lose(farm, "rack-1")
    farm.check(scan)
    for kind, index in scan.slots:
        assert farm.get(f"/v1/scans/{scan.name}/{kind}/{index}").content == scan.frames[kind][index].tobytes()
