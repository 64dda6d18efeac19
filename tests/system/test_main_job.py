"""Streamed frames become the reference's slices."""

import io
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xxhash
from scipy.ndimage import gaussian_filter

from slicefarm.model.config import WorkerSettings
from tests.system.commands import succeeds
from tests.system.farm import problem_code, scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually

GRIDREC_SCALE = 1.119


def test_the_outside_client_passes(shared):
    subprocess.run([sys.executable, shared / "outside_client.py"], check=True)


def test_the_tooth_through_submit_matches_reconstruct_and_tomopy(farm, shared, tmp_path):
    tooth, center = shared / "data/tooth", 295
    succeeds("submit", tooth / "tooth.h5", "--cluster", farm.file, "--scan", "samples/tooth", "--center", center)
    succeeds("reconstruct", tooth / "tooth.h5", "--out", tmp_path / "tooth.npy", "--center", center)
    y, x = np.mgrid[319:-321:-1, -320:320]
    inside = np.hypot(x, y) <= 0.9 * center
    for row, expected in enumerate(np.load(tmp_path / "tooth.npy")):
        image = farm.slice("samples/tooth", row)
        assert image.tobytes() == expected.tobytes()
        ours = gaussian_filter(image, 1)[inside]
        theirs = gaussian_filter(np.load(tooth / f"ref_row{row}.npy"), 1)[inside] / GRIDREC_SCALE
        assert np.linalg.norm(ours - theirs) / np.linalg.norm(theirs) < 0.04


@pytest.mark.parametrize(
    "shape",
    [
        {"columns": 33, "rows": 19},
        {"columns": 2},
        {"rows": 1, "columns": 47},
        {"angles": 1},
        {"rows": 70, "angles": 150},
        {"darks": 0, "flats": 0, "flat_value": 60_000},
        {"filter": "hann"},
        *({"dtype": dtype, "columns": 21} for dtype in ("uint8", "uint16", "uint32", "float32")),
    ],
    ids=str,
)
def test_any_shape_in_shuffled_order_gives_the_bytes_of_the_reference(farm, shape):
    scan = random_scan(**shape)
    farm.open(scan)
    farm.send(scan, random.Random(1).sample(scan.slots, len(scan.slots)))
    farm.check(scan)


@pytest.mark.parametrize(
    "order",
    [lambda slots: slots[::-1], lambda slots: slots[4:] + slots[:4], lambda slots: slots[::2] + slots],
    ids=["backwards", "flats last", "with resends"],
)
def test_any_order_gives_the_bytes_of_the_reference(farm, order):
    scan = random_scan(rows=20, angles=140)
    farm.open(scan)
    farm.send(scan, order(scan.slots))
    farm.check(scan)


@pytest.mark.parametrize(
    "plan",
    [
        {"placement": "tier", "link_mb_s": 50},
        {"placement": "nodes", "link_mb_s": 50, "workers": 3},
        {"placement": "nodes", "workers": 1, "stores": 2},
        {"coordinators": 2, "link_mb_s": 50, "shared_link": True},
        {"task_rows": 8, "worker_cores": 3, "worker_settings": WorkerSettings(chunk_angles=7, prefetch_chunks=0)},
    ],
    ids=["tier", "nodes", "smallest", "etcd", "small tasks"],
)
def test_any_cluster_gives_the_bytes_of_the_reference(start_farm, plan):
    start_farm(**plan).run(random_scan(rows=45, columns=65, angles=90))


def test_slices_placed_beside_workers_move_to_the_tier(start_farm):
    farm, scan = start_farm(placement="nodes"), random_scan(rows=20)
    farm.run(scan)
    eventually(lambda: farm.cluster()["audits_pending"] == 0)
    for name in ("node-store-0", "node-store-1", "worker-0", "worker-1"):
        farm.kill(name)
    farm.check(scan)


def test_scans_that_arrive_together_are_kept_apart(farm):
    with ThreadPoolExecutor(4) as detectors:
        list(detectors.map(farm.run, [random_scan(rows=20, angles=angles) for angles in range(40, 44)]))


def test_nothing_is_final_before_the_last_frame_and_previews_say_so(farm):
    scan = random_scan(angles=80)
    path = scan_path(scan.name)
    farm.open(scan)
    assert problem_code(farm.ask("GET", f"{path}/previews/3"), 409) == "no_preview"
    farm.send(scan, scan.slots[:-1])
    eventually(lambda: farm.ask("GET", f"{path}/previews/3").status_code == 200)
    preview = farm.get(f"{path}/previews/3")
    assert preview.headers["Slicefarm-Partial"] == "true"
    assert 0 < int(preview.headers["Slicefarm-Projections"]) < 80
    assert np.load(io.BytesIO(preview.content)).any()
    assert problem_code(farm.ask("GET", f"{path}/slices/3?wait=0.2"), 409) == "not_final"
    assert farm.publications(scan) == []

    with ThreadPoolExecutor(1) as reader:
        waiting = reader.submit(farm.get, f"{path}/slices/3?wait=20")
        farm.send(scan, scan.slots[-1:])
        final = waiting.result().content
    farm.check(scan)
    preview = farm.get(f"{path}/previews/3")
    assert (preview.headers["Slicefarm-Partial"], preview.headers["Slicefarm-Projections"]) == ("false", "80")
    assert preview.content == final
    assert {entry["row"]: entry["digest"] for entry in farm.publications(scan)}[3] == xxhash.xxh3_128_hexdigest(final)
