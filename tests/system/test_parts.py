"""Sectors reach the stores while their scan runs, and a fault on the way costs only what was not saved."""

import io
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import tifffile

from slicefarm import Client
from slicefarm.blobs.format import HEADER
from slicefarm.blobs.forms import SECTORS_MAGIC
from slicefarm.blobs.parts import Assembly, is_part
from slicefarm.blobs.pictures import reduced
from slicefarm.blobs.protocol import DRAWS_STREAKS
from slicefarm.client.early import EarlyParts
from slicefarm.export import export_slices
from tests.simulated import simulated
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_sectors import CLOSING, ORDINARY, scan_of
from tests.waiting import eventually

FIRST_FRAMES = 230


@pytest.fixture
def start(start_farm):
    return lambda **plan: start_farm(link_mb_s=1, **plan)


def parts(farm, scan):
    return farm.get(f"{scan_path(scan.name)}/layers").json()["layers"]


def saved_sectors(farm, scan):
    counts = [0] * scan.rows
    for part in parts(farm, scan):
        counts[part["row"]] += HEADER.unpack_from(farm.http.get(part["url"]).content)[1]
    return counts


def in_order(scan):
    return sorted(scan.slots, key=CLOSING.__contains__)


def mostly_sent(farm, **recipe):
    """It returns once the stores have enough of each row to make its last part smaller than its pixels.

    Of the 20 sectors, five are too few, and six only just enough.
    """
    farm.open(scan := scan_of(**ORDINARY | recipe, flats_last=True))
    farm.send(scan, in_order(scan)[:FIRST_FRAMES])
    eventually(lambda: min(saved_sectors(farm, scan)) >= 7)
    return scan


def finish(farm, scan):
    """Returns the stored slices."""
    farm.send(scan, in_order(scan)[FIRST_FRAMES:])
    farm.check(scan)
    paths = (f"{scan_path(scan.name)}/packed/slices/{row}" for row in range(scan.rows))
    return [farm.ask("GET", path, headers=DRAWS_STREAKS).content for path in paths]


def are_sectors(blobs):
    return [blob.startswith(SECTORS_MAGIC) for blob in blobs]


@simulated()
def test_each_byte_crosses_once_and_a_reader_who_follows_needs_only_the_last_parts(start, monkeypatch):
    early, add, came, completed = set(), Assembly.add, [], Assembly.completed
    monkeypatch.setattr(Assembly, "add", lambda *given: early.add(given[1].split(".")[1]) or add(*given))
    monkeypatch.setattr(Assembly, "completed", lambda *given: came.append(given[1]) or completed(*given))
    scan = mostly_sent(farm := start())
    with ThreadPoolExecutor() as pool, Client.from_file(farm.file) as client:
        volume = pool.submit(client.volume, scan.name)
        eventually(lambda: len(early) == scan.rows)
        assert not farm.publications(scan)
        assert all(are_sectors(blobs := finish(farm, scan)))
        assert volume.result().tobytes() == scan.reference.tobytes()
    assert list(map(is_part, came)) == [True] * scan.rows
    assert sum(farm.final("returned_bytes").values()) < 1.2 * sum(map(len, blobs))


@simulated()
def test_every_route_gives_the_slices_and_none_gives_an_early_part(start, tmp_path, monkeypatch):
    early, add, came, completed = set(), Assembly.add, [], Assembly.completed
    monkeypatch.setattr(Assembly, "add", lambda *given: early.add(given[1].split(".")[1]) or add(*given))
    monkeypatch.setattr(Assembly, "completed", lambda *given: came.append(given[1]) or completed(*given))
    scan = mostly_sent(farm := start())
    path, first = scan_path(scan.name), parts(farm, scan)[0]
    with Client.from_file(farm.file) as client, ThreadPoolExecutor() as pool:
        exporting = pool.submit(export_slices, client, scan.name, tmp_path / "stack")
        eventually(lambda: len(early) == scan.rows)
        assert [farm.ask("GET", f"{path}/{route}/0").status_code for route in ("slices", "packed/slices")] == [409] * 2
        assert all(are_sectors(finish(farm, scan)))
        exporting.result()
        assert list(map(is_part, came)) == [True] * scan.rows
        assert client.volume(scan.name).tobytes() == scan.reference.tobytes()
    assert np.array_equal([tifffile.imread(file) for file in sorted(tmp_path.glob("stack/*.tiff"))], scan.reference)
    picture = np.load(io.BytesIO(farm.get(f"{path}/slices/3?size=64").content))
    assert np.array_equal(picture, reduced(scan.reference[3], 64))
    assert farm.http.get(first["url"]).status_code == 503  # The stores have let go of it.


def test_a_reader_who_waits_for_one_slice_fetches_its_early_parts_and_no_others(start, monkeypatch):
    early, add, came, completed = set(), Assembly.add, [], Assembly.completed
    monkeypatch.setattr(Assembly, "add", lambda *given: add(*given) or early.add(given[1].split(".")[1]))
    monkeypatch.setattr(Assembly, "completed", lambda *given: came.append(given[1]) or completed(*given))
    bases, so_far = [], EarlyParts.so_far
    monkeypatch.setattr(EarlyParts, "so_far", lambda *given: bases.append((parts := so_far(*given)).digest) or parts)
    scan = mostly_sent(farm := start())
    with ThreadPoolExecutor() as pool, Client.from_file(farm.file) as client:
        image = pool.submit(client.slice, scan.name, 1, 300)
        eventually(lambda: any(bases))
        finish(farm, scan)
        assert image.result().tobytes() == scan.reference[1].tobytes()
    assert (early, list(map(is_part, came))) == ({"1"}, [True])


@pytest.mark.parametrize("fault", ["paused", "killed", "restarted", "all restarted"])
@simulated()
def test_a_store_that_fails_costs_no_slice_its_parts_or_a_copy(start, fault):
    scan = mostly_sent(farm := start())
    link, urls = parts(farm, scan)[0]["url"], {store.name: store.url for store in farm.simulated.config.stores}
    stores = sorted(urls, key=lambda store: not link.startswith(urls[store]))  # The first has parts.
    for store in stores[: 3 if fault == "all restarted" else 1]:
        farm.signal(store, signal.SIGSTOP) if fault == "paused" else farm.kill(store)
        if "restarted" in fault:
            farm.restart(store)
    if fault == "paused":
        farm.ingest = [url for url in farm.ingest if not url.startswith(urls[stores[0]])]
    assert all(are_sectors(finish(farm, scan)))
    farm.kill(stores[1])
    farm.check(scan)


@simulated()
def test_a_successor_sends_only_what_was_not_saved(start):
    scan = mostly_sent(farm := start())
    farm.kill(lost := max(farm.workers().values(), key=lambda worker: worker["leased_rows"])["name"])
    assert all(are_sectors(blobs := finish(farm, scan)))
    sent_bytes = sum(sent for name, sent in farm.final("returned_bytes").items() if name != lost)
    assert sent_bytes < 0.9 * sum(map(len, blobs))


def test_a_reader_who_follows_gets_the_rows_of_a_lost_worker(start):
    scan = mostly_sent(farm := start())
    with Client.from_file(farm.file) as client, ThreadPoolExecutor() as pool:
        volume = pool.submit(client.volume, scan.name)
        farm.kill(max(farm.workers().values(), key=lambda worker: worker["leased_rows"])["name"])
        finish(farm, scan)
        assert volume.result().tobytes() == scan.reference.tobytes()


@simulated()
def test_a_new_leader_hears_of_the_saved_parts(start):
    scan = mostly_sent(farm := start())
    saved = {part["digest"] for part in parts(farm, scan)}
    farm.kill("coordinator-0")
    farm.restart("coordinator-0")
    eventually(lambda: saved <= {part["digest"] for part in parts(farm, scan)})
    assert all(are_sectors(finish(farm, scan)))


def test_rows_that_need_the_exact_pass_go_whole_without_their_parts(start):
    scan = mostly_sent(farm := start(), spoilt_rows=range(5))
    assert not any(are_sectors(finish(farm, scan)))


def test_rows_that_are_summed_again_about_another_centre_do_without_their_first_parts(start):
    finish(farm := start(), mostly_sent(farm, off_middle=30))


def test_a_worker_in_the_tier_is_not_held_to_the_link(start_farm):
    """Which rows it gets beside others depends on who is late, so tests/coordinator/test_tier_workers.py has that."""
    link_mb_s = 0.02
    farm = start_farm(link_mb_s=link_mb_s, workers=1, tier_workers=1)
    farm.run(scan := random_scan(rows=24, columns=300, angles=100, tolerance=0, deadline_s=3600))
    stored = sum(len(farm.get(f"{scan_path(scan.name)}/packed/slices/{row}").content) for row in range(scan.rows))
    assert farm.final("returned_bytes")["worker-0"] >= stored
    assert stored > 2 * 120 * link_mb_s * 1e6  # The link would take over twice as long as `run` waits.
