"""What is saved once a store's drain has ended, while no coordinator leads and so nothing is repaired."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from slicefarm.model.config import load_config
from slicefarm.model.messages.stores import DRAINS_VALID_S
from slicefarm.model.sidecars import is_sidecar
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_retention import blobs_on, but_winners
from tests.waiting import eventually


def drain(farm, *names):
    for name in names:
        assert farm.ask("PUT", f"/v1/cluster/draining/{name}").ok
    eventually(lambda: all(s["scans_to_move"] == 0 for s in farm.cluster()["stores"] if s["name"] in names), 60)


def urls_of(farm, *names):
    return [store.url for store in load_config(Path(farm.nodes[names[0]]["argv"][-1])).stores if store.name in names]


def frames_on(farm, name):
    return len({blob.name for blob in blobs_on(farm, name) if not is_sidecar(blob.name)})


@pytest.mark.parametrize("fault", ["they restart", "they wake", "the others restart"])
def test_no_frame_goes_to_two_drained_stores(start_farm, fault):
    farm, drained, staying = start_farm(stores=4, workers=1), ["store-2", "store-3"], ["store-0", "store-1"]
    farm.open(scan := random_scan())
    farm.ingest = urls_of(farm, *drained)
    for name in drained if fault == "they wake" else ():
        farm.signal(name, signal.SIGSTOP)
    drain(farm, *drained)
    farm.kill("coordinator-0")
    declared = [(blob.store, blob.name) for blob in blobs_on(farm, *drained)]  # A paused one keeps what it had.
    assert all(fault == "they wake" and name.startswith("declaration.") for _, name in declared)
    for name in (restarting := {"they restart": drained, "the others restart": staying}.get(fault, [])):
        farm.kill(name)
    for name in restarting:
        farm.restart(name)
    for name in drained if fault == "they wake" else ():
        farm.signal(name, signal.SIGCONT)
    farm.send(scan, scan.slots[:8])
    assert [frames_on(farm, name) for name in staying + drained] == [8, 8, 0, 0]
    assert [(blob.store, blob.name) for blob in blobs_on(farm, *drained)] == declared


def test_a_frame_that_was_being_written_as_its_store_was_paused_and_drained_gets_two_other_holders(start_farm):
    farm, peers = start_farm(stores=3, workers=1), ["store-0", "store-1"]
    farm.open(scan := random_scan())
    farm.ingest, (kind, index) = urls_of(farm, "store-2"), scan.slots[0]
    url, pixels = f"{farm.ingest[0]}{scan_path(scan.name)}/{kind}/{index}", scan.frames[kind][index].tobytes()
    with ThreadPoolExecutor(1) as sender:
        for name in peers:
            farm.signal(name, signal.SIGSTOP)
        reply = sender.submit(farm.http.put, url, pixels, timeout=120)
        eventually(lambda: frames_on(farm, "store-2"))
        farm.signal("store-2", signal.SIGSTOP)
        farm.kill(peers[0])  # Or a hedge could leave a copy on both.
        farm.restart(peers[0])
        farm.signal(peers[1], signal.SIGCONT)
        drain(farm, "store-2")
        farm.kill("coordinator-0")
        farm.signal("store-2", signal.SIGCONT)
        assert reply.result().status_code == 201 or farm.put(scan, kind, index).status_code == 201
    assert [frames_on(farm, name) for name in peers] == [1, 1]
    assert [len(but_winners(blobs_on(farm, name))) for name in peers] == [2, 2]  # With its declaration.
    farm.restart("coordinator-0")
    eventually(lambda: not blobs_on(farm, "store-2"))


@pytest.mark.parametrize("is_empty", [False, True])
def test_a_drain_beside_a_dead_store_stops_no_frame_and_ends_once_that_is_back(start_farm, is_empty):
    farm = start_farm(stores=3, workers=1)
    farm.open(scan := random_scan())
    farm.kill("store-1")
    eventually(lambda: not farm.cluster()["stores"][1]["healthy"])
    farm.send(scan, [] if is_empty else scan.slots[:4])
    assert farm.ask("PUT", "/v1/cluster/draining/store-0").ok
    until_s = time.monotonic() + 4 * DRAINS_VALID_S  # It would have been sealed by then.
    while time.monotonic() < until_s:
        assert farm.cluster()["stores"][0]["scans_to_move"] != 0
        time.sleep(0.1)
    farm.send(scan, scan.slots)
    farm.check(scan)
    farm.restart("store-1")
    drain(farm, "store-0")
    assert not blobs_on(farm, "store-0")
