"""Previews and the overview, whatever a scan still lacks."""

import contextlib
import dataclasses
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from experiments.checks.scans import Made
from slicefarm import Client, Problem
from slicefarm.blobs.pictures import reduced
from tests.simulated import simulated
from tests.system.commands import slicefarm
from tests.system.farm import problem_code, scan_path
from tests.system.test_report import Held
from tests.system.test_reruns import as_if_sent, rerun, sample
from tests.waiting import eventually

CENTER = 43.25


@pytest.fixture
def client(farm):
    with Client.from_file(farm.file) as client:
        yield client


@pytest.fixture
def scan():
    """The first of a group of its own, with a name that no header could hold as it is."""
    scan = sample(CENTER)
    return dataclasses.replace(scan, name=f"{uuid.uuid4().hex}/größe", settings=scan.settings | {"center": CENTER})


def with_all_projections(look):
    def ready():
        with contextlib.suppress(Problem):
            return seen if (seen := look()).projections == 120 else None

    return eventually(ready)


def error_of(image, expected):
    return np.linalg.norm(image - expected) / np.linalg.norm(expected)


def send(farm, scan, *kinds):
    farm.send(scan, [slot for slot in scan.slots if slot[0] in kinds])


def test_closing_flats_are_stood_in_for_by_what_has_come_and_the_slices_are_as_ever(farm, client, scan):
    farm.open(scan)
    with pytest.raises(Problem, match="projections have not begun to come"):
        client.preview(scan.name, 20)
    send(farm, scan, "projections")
    seen = with_all_projections(lambda: client.preview(scan.name, 20))
    assert seen.partial
    assert "There are no flats yet, so the brightest counts stand in for them." in seen.assumed
    assert np.corrcoef(seen.image.ravel(), scan.reference[20].ravel())[0, 1] > 0.7

    farm.send(scan, [("darks", 0), ("darks", 1), ("flats", 1)])
    eventually(lambda: client.preview(scan.name, 20).assumed == ["Only 1 of the 3 flats have come."])
    assert error_of(client.preview(scan.name, 20).image, scan.reference[20]) < 0.2
    send(farm, scan, "flats")
    farm.check(scan)
    assert client.preview(scan.name, 20).assumed == []


def finely_rounded(scan):
    """Previews are not rounded by the noise, even if the slices are."""
    return dataclasses.replace(scan, settings=scan.settings | {"tolerance": 1e-4}).reference


@pytest.mark.parametrize("rounding", [{"tolerance": 1e-4}, {}], ids=str)
def test_the_groups_last_flats_and_centre_stand_in_and_no_other_groups(farm, client, scan, rounding):
    scan.settings |= rounding
    farm.run(scan)
    second = dataclasses.replace(scan, name=scan.name + "-2", settings=scan.settings | {"center": None})
    stranger = dataclasses.replace(second, name=f"{uuid.uuid4().hex}/first")
    for each in (second, stranger):
        farm.open(each)
        send(farm, each, "projections")
    seen = with_all_projections(lambda: client.preview(second.name, 20))
    lent = [f"The {kind} are those of {scan.name}." for kind in ("darks", "flats")]
    assert seen.assumed == [f"The centre, 43.25, is that of {scan.name}.", *lent]
    assert error_of(seen.image, finely_rounded(scan)[20]) < 1e-3
    seen = with_all_projections(lambda: client.preview(stranger.name, 20))
    assert seen.assumed[0] == "The centre, 47.5, is the detector's middle."
    assert scan.name not in str(seen.assumed)
    for each in (second, stranger):
        client.delete(each.name)


@pytest.mark.parametrize("recipe", [{}, {"paganin": 100, "energy_kev": 20, "distance_mm": 50, "pixel_size_um": 2}])
@pytest.mark.parametrize("last", [("flats", 2), ("projections", 119)])
def test_the_overview_is_the_volume_so_far_and_then_the_final_one(farm, client, scan, last, recipe, tmp_path):
    scan.settings |= recipe
    farm.open(scan)
    assert problem_code(farm.ask("GET", f"{scan_path(scan.name)}/overview"), 409) == "no_preview"
    farm.send(scan, [slot for slot in scan.slots if slot != last])
    expected = np.stack([reduced(image, 16) for image in scan.reference[[*range(1, 39, 3), 39]]])
    eventually(lambda: client.overview(scan.name, 16).projections >= 119)
    seen = client.overview(scan.name, 16)
    assert (seen.partial, seen.rows) == (True, [*range(1, 39, 3), 39])
    assert error_of(seen.image, expected) < 0.1

    farm.send(scan, [last])
    farm.check(scan)
    done = slicefarm("preview", scan.name, tmp_path / "small.npy", "--size", "16", "--cluster", farm.file)
    assert "They are final" in done.stdout
    assert np.load(tmp_path / "small.npy").tobytes() == expected.tobytes()
    assert problem_code(farm.ask("GET", f"{scan_path(scan.name)}/overview?size=257"), 422) == "invalid"


def test_a_preview_replaces_only_a_preview_and_no_record_vouches_for_it(farm, scan, tmp_path):
    farm.run(scan)
    arguments = scan.name, (out := tmp_path / "v.npy"), "--cluster", farm.file
    assert slicefarm("export", *arguments).returncode == 0
    volume, refused = out.read_bytes(), slicefarm("preview", *arguments)
    assert (refused.returncode, out.read_bytes()) == (1, volume)
    assert "not an earlier preview" in refused.stderr
    out.unlink()
    for row in 0, 1:
        assert slicefarm("preview", *arguments, "--row", str(row)).returncode == 0
        assert np.array_equal(np.load(out), scan.reference[row])
    assert not (tmp_path / "v.npy.json").exists()


def test_links_to_an_overviews_rows_end_with_the_token(farm, scan):
    farm.run(scan)
    path = f"/v1/tokens/{scan.name.partition('/')[0]}/{uuid.uuid4().hex[:16]}"
    headers = {"Authorization": f"Bearer {farm.ask('PUT', path, json={}).json()['token']}"}
    url = farm.ask("GET", f"{scan_path(scan.name)}/overview", headers=headers).json()["rows"][0]["url"]
    assert farm.ask("GET", "", [url]).status_code == 200
    farm.ask("DELETE", path)
    assert farm.ask("GET", "", [url]).status_code == 401


@pytest.mark.parametrize("victim", ["worker-0", "store-0", "coordinator-0"])
def test_readers_who_never_stop_and_a_dying_node_change_no_slice(start_farm, scan, victim):
    farm, stop, seen = start_farm(workers=2, stores=3), threading.Event(), []
    farm.run(lender := dataclasses.replace(scan, name=scan.name + "-first"))

    def look(client, row):
        while not stop.is_set():
            with contextlib.suppress(Problem):
                seen.append(client.preview(scan.name, row) if row else client.overview(scan.name, 16, wait_s=0))

    farm.open(scan)
    with Client.from_file(farm.file) as client, ThreadPoolExecutor(4) as readers:
        looks = [readers.submit(look, client, row) for row in (None, None, 7, 20)]
        try:
            send(farm, scan, "projections")
            eventually(lambda: any(each.assumed for each in seen))
            assert all(each.partial for each in seen)
            assert rerun(farm, scan, flats_from=lender.name, filter="hann").status_code == 201
            farm.kill(victim)
            farm.restart(victim)
            send(farm, scan, "darks", "flats")
            farm.check(scan)
            farm.check(as_if_sent(scan, filter="hann"))
            eventually(lambda: any(not each.partial and len(each.rows) == 1 for each in seen))
        finally:
            stop.set()
    assert [each.result() for each in looks] == [None] * 4
    for each in (each for each in seen if not each.partial):
        expected = [reduced(image, each.image.shape[-1]) for image in scan.reference[each.rows]]
        assert each.image.tobytes() == np.stack(expected).tobytes()


@pytest.mark.parametrize("rounding", [{"tolerance": 1e-4}, {}], ids=str)
@simulated()
def test_a_sum_that_has_only_just_begun_is_helped_out_with_a_sketch(start_farm, scan, rounding):
    farm = start_farm(workers=1, gups=0.001)
    scan.settings |= {"fps": 10, "deadline_s": 3600} | rounding
    farm.open(scan)
    send(farm, scan, "projections")
    send(farm, scan, "darks", "flats")
    leases = eventually(lambda: [each for each in farm.workers()["worker-0"]["leases"] if 0 < each["projections"] < 60])
    with Client.from_file(farm.file) as client:
        seen = client.preview(scan.name, row := leases[0]["start"])
        small = [client.overview(scan.name, size) for size in (14, 12)]
    assert (seen.projections, seen.partial) == (120, True)
    assert error_of(seen.image, finely_rounded(scan)[row]) < 1e-3
    for size, each in zip((14, 12), small, strict=True):
        assert error_of(each.image, np.stack([reduced(image, size) for image in scan.reference[each.rows]])) < 0.1


@pytest.mark.parametrize("size", [128, 74])
def test_the_overview_of_a_wide_scan_without_its_last_flat_is_close_to_the_final_one(farm, client, size):
    scan = Held(Made(rows=4, columns=1024, angles=np.arange(240) * 0.75)).scan
    farm.open(scan)
    farm.send(scan, [slot for slot in scan.slots if slot != ("flats", 9)])
    eventually(lambda: client.overview(scan.name, size).projections == 240)
    seen = client.overview(scan.name, size)
    farm.send(scan, [("flats", 9)])
    client.wait(scan.name)
    assert error_of(seen.image, client.overview(scan.name, size).image) < 0.06
