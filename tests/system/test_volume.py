"""`Client.volume`, and the packed answers that it is made of, on real nodes."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from slicefarm import Client, Problem
from slicefarm.blobs.batches import LABEL_HEADER, BlobBatch
from tests.system.commands import succeeds
from tests.system.farm import problem_code, scan_path
from tests.system.scans import random_scan
from tests.system.test_loss import copies_of, flip, settled
from tests.waiting import eventually


@pytest.fixture
def client(farm):
    with Client.from_file(farm.file) as client:
        yield client


def test_it_follows_a_running_scan_to_its_end(farm, client):
    farm.open(scan := random_scan(rows=150))
    farm.send(scan, scan.slots[:-1])
    with ThreadPoolExecutor() as pool:
        volume = pool.submit(client.volume, scan.name)
        with pytest.raises(Problem, match="0 of 150 slices"):
            client.volume(scan.name, wait_s=0.3)
        farm.send(scan, scan.slots[-1:])
        assert volume.result().shape == scan.reference.shape
        assert volume.result().tobytes() == scan.reference.tobytes()


def test_it_takes_any_rows_in_any_order_and_fills_a_mapped_file(farm, client, tmp_path):
    farm.run(scan := random_scan(rows=9))
    rows = np.array([7, 0, 3])
    out = np.lib.format.open_memmap(tmp_path / "part.npy", "w+", np.float32, scan.reference[rows].shape)
    assert client.volume(scan.name, rows, out=out) is out
    assert np.load(tmp_path / "part.npy").tobytes() == scan.reference[rows].tobytes()
    assert client.volume(scan.name, []).shape == (0, *scan.reference.shape[1:])
    for bad in ({"rows": [9]}, {"rows": [-1]}, {"rows": [1, 1]}, {"out": out}, {"rows": rows, "out": out[::-1]}):
        with pytest.raises(Problem) as refusal:
            client.volume(scan.name, **bad)
        assert refusal.value.code == "invalid"
    with pytest.raises(Problem, match=r"range\(2, 5\), or only the two rows \[2, 5\]"):
        client.volume(scan.name, rows=(2, 5))


@pytest.mark.parametrize(("end", "code"), [(Client.cancel, "cancelled"), (Client.delete, "deleted")])
def test_it_ends_with_a_scan_that_will_never_be_whole(farm, client, end, code):
    farm.open(scan := random_scan())
    with ThreadPoolExecutor() as pool:
        volume = pool.submit(client.volume, scan.name)
        end(client, scan.name)
        assert volume.exception().code == code


def test_one_request_gives_many_slices_as_they_are_stored(farm):
    farm.run(scan := random_scan(rows=100))
    path = f"{scan_path(scan.name)}/packed/slices/"
    reply = farm.get(path + ",".join(map(str, [50, *range(100)])))
    blobs = BlobBatch.checked(reply.headers[LABEL_HEADER], reply.content).blobs
    stored = {copy.name: copy.read_bytes() for copy in copies_of(farm, scan, "slices.")}
    assert next(iter(blobs)).startswith("slices.50.") and 1 < len(blobs) <= 40
    assert all(stored[name] == blob for name, blob in blobs.items())
    for numbers in ("100", "0,100", "0,", "a", "0-3", "-1"):
        assert problem_code(farm.ask("GET", path + numbers), 422) == "invalid"


def test_it_gets_past_damaged_copies_and_a_paused_dead_or_emptied_store(start_farm):
    farm = start_farm()
    settled(farm, scan := random_scan(rows=90))
    with Client.from_file(farm.file) as client:
        farm.signal("store-0", signal.SIGSTOP)
        assert client.volume(scan.name).tobytes() == scan.reference.tobytes()
        farm.kill("store-0")
        assert client.volume(scan.name).tobytes() == scan.reference.tobytes()
        shutil.rmtree(farm.nodes["store-0"]["data_dir"])
        farm.restart("store-0")
        assert client.volume(scan.name).tobytes() == scan.reference.tobytes()

        settled(farm, scan := random_scan(rows=90))
        for copy in {copy.name: copy for copy in copies_of(farm, scan, "slices.")}.values():
            flip(copy)
        assert client.volume(scan.name).tobytes() == scan.reference.tobytes()


def test_the_environment_names_the_cluster_unless_the_caller_does(farm, monkeypatch, tmp_path):
    farm.run(scan := random_scan())
    monkeypatch.delenv("SLICEFARM_CLUSTER", raising=False)
    with pytest.raises(Problem, match="SLICEFARM_CLUSTER"):
        Client.from_file()
    monkeypatch.setenv("SLICEFARM_CLUSTER", str(farm.file))
    with Client.from_file() as client:
        assert client.status(scan.name).state == "complete"
    succeeds("status", scan.name)
    succeeds("simulate", "--out", tmp_path / "scan.h5", "--rows", 2, "--columns", 16, "--angles", 9)
    monkeypatch.setenv("SLICEFARM_CLUSTER", str(tmp_path / "absent.json"))
    succeeds("status", scan.name, "--cluster", farm.file)


def test_the_heads_of_a_packed_read_fit_the_4_kb_that_nginx_has_for_them(start_farm):
    farm = start_farm(stores=2)
    farm.open(scan := random_scan(rows=1, angles=10_100, fps=1, deadline_s=3600))  # Even slow stores accept that.
    farm.send(scan, [("projections", index) for index in range(10_000, 10_064)])
    path = f"{scan_path(scan.name)}/packed/projections/{','.join(map(str, range(10_000, 10_064)))}"
    eventually(lambda: farm.status(scan)["saved_frames"] == 64)
    reply = farm.get(path)
    assert len(reply.headers[LABEL_HEADER].split(",")) > 32
    for answer in (reply.history[-1], reply):
        assert (
            sum(len(f"{name}: {value}\r\n") for name, value in answer.headers.items()) < 4096 - 600
        )  # A group's is longer.
