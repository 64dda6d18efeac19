"""The client and the scan commands, against real nodes."""

import json
import os
import signal
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from slicefarm import Client, Problem, engine
from slicefarm.client.asynchronous import slice_digest
from slicefarm.detector.schedule import Share, schedule
from slicefarm.model.scan import MAX_DEADLINE_S
from slicefarm.sources.dxchange import write_dxchange
from slicefarm.sources.source import read_frame
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings

SOURCE = SyntheticScan(synthetic_settings(rows=9, columns=33, angles=150, flats=3, darks=2), seed=1)
SHAPE = "--rows", 9, "--columns", 33, "--angles", 150, "--flats", 3, "--darks", 2, "--seed", 1


def slicefarm(*arguments, cwd=None):
    return subprocess.run(["slicefarm", *map(str, arguments)], capture_output=True, text=True, cwd=cwd)


def succeeds(*arguments):
    result = slicefarm(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def code_of(call, *arguments):
    with pytest.raises(Problem) as caught:
        call(*arguments)
    return caught.value.code


def volume_of(client, scan):
    return np.stack([client.slice(scan, row) for row in range(SOURCE.settings.rows)])


@pytest.fixture(scope="module")
def reference():
    with engine.Threads(1) as threads:
        return np.stack(list(engine.reconstruct(SOURCE.settings, SOURCE.read_band, threads)))


@pytest.fixture
def client(cluster_file):
    with Client.from_file(cluster_file) as client:
        yield client


def test_a_scan_from_opening_to_deletion(client, reference):
    scan, (*early, last) = "client/whole life, 100%?", schedule(SOURCE.settings, Share())
    assert code_of(client.status, scan) == "unknown_scan"
    client.open(scan, SOURCE.settings)
    for kind, index, _ in early:
        client.put_frame(scan, kind, index, read_frame(SOURCE, kind, index))
    assert code_of(client.slice, scan, 0, 0.2) == "not_final"
    assert code_of(client.put_frame, scan, "flats", 0, read_frame(SOURCE, "flats", 1)) == "conflict"
    client.put_frame(scan, last.kind, last.frame, read_frame(SOURCE, last.kind, last.frame))

    assert client.slice(scan, 4, wait_s=60).tobytes() == reference[4].tobytes()
    assert client.wait(scan).final_slices == 9
    published = {entry.row: entry.digest for entry in client.publications(scan)}
    assert published == dict(enumerate(map(slice_digest, reference)))
    preview = client.preview(scan, 4)
    assert (preview.partial, preview.projections, preview.image.tobytes()) == (False, 150, reference[4].tobytes())
    assert len(client.cluster().workers) == 2

    client.delete(scan)
    assert code_of(client.status, scan) == "deleted"


def test_nobody_waits_for_a_cancelled_scan(client):
    client.open("client/cancelled", SOURCE.settings)
    client.cancel("client/cancelled")
    assert code_of(client.wait, "client/cancelled") == "cancelled"
    assert code_of(client.slice, "client/cancelled", 0, 200) == "cancelled"


def test_a_written_simulation_reconstructs_and_submits_to_the_same_bytes(client, cluster_file, reference, tmp_path):
    succeeds("simulate", "--out", tmp_path / "scan.h5", *SHAPE)
    succeeds("reconstruct", tmp_path / "scan.h5", "--out", tmp_path / "out.npy")
    succeeds("submit", tmp_path / "scan.h5", "--cluster", cluster_file, "--scan", "client/file")
    assert np.load(tmp_path / "out.npy").tobytes() == volume_of(client, "client/file").tobytes() == reference.tobytes()


def test_submit_carries_on_after_it_stopped_and_refuses_another_file(client, cluster_file, reference, tmp_path):
    write_dxchange(SOURCE, tmp_path / "scan.h5")
    write_dxchange(SyntheticScan(SOURCE.settings, seed=2), tmp_path / "other.h5")
    target = "--cluster", cluster_file, "--scan", "client/resumed"
    client.open("client/resumed", msgspec.structs.replace(SOURCE.settings, deadline_s=MAX_DEADLINE_S))
    client.put_frame("client/resumed", "projections", 7, read_frame(SOURCE, "projections", 7))
    for _ in range(2):
        succeeds("submit", tmp_path / "scan.h5", *target)
    refusal = slicefarm("submit", tmp_path / "other.h5", *target)
    assert (refusal.returncode, refusal.stderr[:19]) == (1, "Error: Other pixels")
    assert volume_of(client, "client/resumed").tobytes() == reference.tobytes()


def test_senders_on_separate_command_lines_stream_one_scan(client, cluster_file, reference):
    common = "--cluster", cluster_file, "--scan", "client/split", "--flats-last", "--start-at", time.time() + 2, *SHAPE
    with ThreadPoolExecutor() as pool:
        outputs = list(
            pool.map(lambda sender: succeeds("simulate", *common, "--senders", 2, "--sender", sender), (0, 1))
        )
    assert [output.split()[0] for output in outputs] == ["78", "77"]
    assert volume_of(client, "client/split").tobytes() == reference.tobytes()


def test_the_detector_outlasts_a_store_that_stays_paused(start_cluster, reference):
    cluster_file = start_cluster()
    store = next(node for node in json.loads(cluster_file.read_text())["nodes"] if node["role"] == "store")
    os.killpg(store["pid"], signal.SIGSTOP)
    try:
        succeeds("simulate", "--cluster", cluster_file, "--scan", "client/paused", "--senders", 2, *SHAPE)
        with Client.from_file(cluster_file) as client:
            assert volume_of(client, "client/paused").tobytes() == reference.tobytes()
    finally:
        os.killpg(store["pid"], signal.SIGCONT)


@pytest.mark.parametrize(
    ("arguments", "words"),
    [
        ("simulate", "--out FILE"),
        ("simulate --out x.h5 --angles 0", "angles is 0"),
        ("simulate --cluster none.json --scan g/s", "Cannot use none.json"),
        ("simulate --cluster none.json --scan s", "GROUP/NAME"),
        ("simulate --cluster none.json --scan g/s --sender 0", "--start-at"),
        ("reconstruct scan.h5 --out scan.h5", "the scan itself"),
        ("reconstruct scan.h5 --out absent/out.npy", "Cannot write"),
        ("reconstruct scan.h5 --out out.npy --center nan", "center is nan"),
        ("submit absent.h5 --cluster none.json --scan g/s", "no file absent.h5"),
    ],
)
def test_a_mistake_gets_one_line_and_changes_no_file(tmp_path, arguments, words):
    write_dxchange(SOURCE, tmp_path / "scan.h5")
    before = {path: path.read_bytes() for path in tmp_path.iterdir()}
    result = slicefarm(*arguments.split(), cwd=tmp_path)
    assert (result.returncode, result.stderr.count("\n")) == (1, 1)
    assert words in result.stderr
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == before


@pytest.mark.parametrize("differs", [{"fps": 7.0, "deadline_s": 30.0}, {"notes": ("By a program.",)}, {"paganin": 0.0}])
def test_submit_finishes_what_a_program_began_with_settings_that_give_the_same_slices(
    cluster_file, tmp_path, reference, differs
):
    write_dxchange(SOURCE, file := tmp_path / "rock.h5")
    with Client.from_file(cluster_file) as client:
        client.open(scan := f"client/{uuid.uuid4().hex}", msgspec.structs.replace(SOURCE.settings, **differs))
        for index in range(20):
            client.put_frame(scan, "projections", index, read_frame(SOURCE, "projections", index))
        with pytest.raises(Problem, match="other settings"):
            client.submit(file, scan, metadata={"sample": "it would be dropped"})
        assert client.submit(file, scan).state == "complete"
        assert volume_of(client, scan).tobytes() == reference.tobytes()


def test_two_threads_that_open_one_scan_with_one_client_are_two_acquisitions(cluster_file):
    def put(index):
        client.put_frame(scan, "projections", index, read_frame(SOURCE, "projections", index))

    scan = f"client/{uuid.uuid4().hex}"
    with Client.from_file(cluster_file) as client, ThreadPoolExecutor(1) as one, ThreadPoolExecutor(1) as other:
        for thread in one, other:
            thread.submit(client.open, scan, SOURCE.settings).result()
        one.submit(put, 0).result()
        assert other.submit(code_of, put, 1).result() == code_of(put, 2) == "conflict"
        one.submit(put, 3).result()
        client.delete(scan)


@pytest.mark.parametrize(("end", "code"), [("cancel", "cancelled"), ("finish", "not_final")])
def test_waiting_for_the_latest_volume_ends_with_a_series_that_has_none(cluster_file, end, code):
    turning = {"angles_deg": (), "angle_start_deg": 0, "angle_step_deg": 3, "max_projections": 600, "window": 60}
    with Client.from_file(cluster_file) as client:
        client.open(scan := f"client/{uuid.uuid4().hex}", msgspec.structs.replace(SOURCE.settings, **turning))
        for kind, count in ("darks", 2), ("flats", 3), ("projections", 2):
            for index in range(count):
                client.put_frame(scan, kind, index, read_frame(SOURCE, kind, index))
        client.cancel(scan) if end == "cancel" else client.finish(scan, 2)
        assert code_of(client.slice, f"{scan}/volumes/latest", 4, float("inf")) == code
