"""Whole racks fail, with their disks."""

import shutil

from tests.system.scans import random_scan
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
