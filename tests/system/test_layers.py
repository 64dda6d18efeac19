"""Slices that go in layers have the same bytes by every route, whatever is lost between the layers."""

import io
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import tifffile

from slicefarm import Client
from slicefarm.blobs import format as blob_format
from slicefarm.blobs.forms import FORMS, STRIPS_MAGIC
from slicefarm.blobs.parts import Assembly, is_part
from slicefarm.blobs.pictures import reduced
from slicefarm.export import export_slices
from slicefarm.worker.conveyor import _CUTS_END_S
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually

ROWS, FPS = 24, 20
LATE_FRAMES = int(0.9 * _CUTS_END_S * FPS)
"""With so few to come, every row is due to be cut."""


@pytest.fixture
def farm(start_farm):
    return start_farm(link_mb_s=2)


def nearly_sent(farm):
    farm.open(scan := random_scan(rows=ROWS, columns=300, angles=100, fps=FPS))
    farm.send(scan, scan.slots[:-LATE_FRAMES])
    eventually(lambda: len(early_layers(farm, scan)) == ROWS)
    return scan


def early_layers(farm, scan):
    return farm.get(f"{scan_path(scan.name)}/layers").json()["layers"]


def layered_rows(farm, scan):
    def layers(reply):
        return blob_format.verify(reply.headers["Slicefarm-Blobs"], blob_format.in_memory(reply.content)).blocks

    return sum(layers(farm.get(f"{scan_path(scan.name)}/packed/slices/{row}")) > 1 for row in range(ROWS))


def finish(farm, scan):
    farm.send(scan, scan.slots[-LATE_FRAMES:])
    farm.check(scan)


def test_every_route_gives_the_slices_and_none_gives_an_estimate(farm, tmp_path, monkeypatch):
    bases, unpack = [], FORMS[STRIPS_MAGIC].unpack
    monkeypatch.setattr(FORMS[STRIPS_MAGIC], "unpack", lambda *given: bases.append(given[-1]) or unpack(*given))
    came, completed = [], Assembly.completed
    monkeypatch.setattr(Assembly, "completed", lambda *given: came.append(given[1]) or completed(*given))
    scan = nearly_sent(farm)
    path, early = scan_path(scan.name), early_layers(farm, scan)
    with Client.from_file(farm.file) as client, ThreadPoolExecutor() as pool:
        exporting = pool.submit(export_slices, client, scan.name, tmp_path / "stack")
        volume = pool.submit(client.volume, scan.name)
        eventually(lambda: len(bases) == ROWS)
        assert farm.ask("GET", f"{path}/slices/0").status_code == farm.ask("GET", f"{path}/packed/slices/0").status_code
        assert farm.ask("GET", f"{path}/slices/0").status_code == 409 and not farm.publications(scan)
        finish(farm, scan)
        assert volume.result().tobytes() == scan.reference.tobytes()
        exporting.result()
        assert sum(map(is_part, came)) > ROWS  # Both readers fetched only last layers.
        assert client.volume(scan.name).tobytes() == scan.reference.tobytes()
    assert np.array_equal([tifffile.imread(file) for file in sorted(tmp_path.glob("stack/*.tiff"))], scan.reference)
    picture = np.load(io.BytesIO(farm.get(f"{path}/slices/3?size=64").content))
    assert np.array_equal(picture, reduced(scan.reference[3], 64))
    assert layered_rows(farm, scan) == ROWS
    assert farm.http.get(early[0]["url"]).status_code == 503  # The stores have let go of it.


@pytest.mark.parametrize("fault", ["paused", "killed", "restarted", "all restarted"])
def test_a_store_that_fails_between_the_layers_costs_no_slice_a_copy(start_farm, fault):
    farm = start_farm(link_mb_s=2, stall_after_s=600)  # Slow starts could stall it, which rightly ends its leases.
    scan, victims = nearly_sent(farm), [f"store-{n}" for n in range(3 if fault == "all restarted" else 1)]
    for store in victims:
        farm.signal(store, signal.SIGSTOP) if fault == "paused" else farm.kill(store)
        if "restarted" in fault:
            farm.restart(store)
    if fault == "paused":
        del farm.ingest[0]
    finish(farm, scan)
    assert layered_rows(farm, scan) == ROWS
    farm.kill("store-1")
    farm.check(scan)


def test_a_lost_workers_rows_go_on_without_its_layers(farm):
    scan = nearly_sent(farm)
    with Client.from_file(farm.file) as client, ThreadPoolExecutor() as pool:
        volume = pool.submit(client.volume, scan.name)
        farm.kill(max(farm.workers().values(), key=lambda worker: worker["leased_rows"])["name"])
        finish(farm, scan)
        assert volume.result().tobytes() == scan.reference.tobytes()


def test_a_worker_in_the_tier_is_not_held_to_the_link(start_farm):
    """Which rows it gets beside others depends on who is late, so tests/coordinator/test_tier_workers.py has that."""
    link_mb_s = 0.02
    farm = start_farm(link_mb_s=link_mb_s, workers=1, tier_workers=1)
    farm.run(scan := random_scan(rows=ROWS, columns=300, angles=100, tolerance=0, deadline_s=3600))
    stored = sum(len(farm.get(f"{scan_path(scan.name)}/packed/slices/{row}").content) for row in range(ROWS))
    assert farm.final("returned_bytes")["worker-0"] >= stored
    assert stored > 2 * 120 * link_mb_s * 1e6  # The link would take over twice as long as `run` waits.
