"""Series, from outside. Their projections straddle the edge of a segment wherever that is cheap."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from benchmarks.phantoms import Phantom
from slicefarm import Client
from slicefarm.client.packed import slice_digest
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Rerun, Sweep
from slicefarm.model.scan import ScanSettings, volume_name
from slicefarm.model.segments import SEGMENT_RECORDS
from tests.plans import STATED
from tests.system.commands import slicefarm
from tests.system.farm import found_in, problem_code, scan_path
from tests.system.scans import Scan, random_scan
from tests.system.test_retention import archived, blobs_on
from tests.waiting import eventually

EDGE = SEGMENT_RECORDS


def random_series(count, rows=3, columns=16, window=12, **settings):
    series = random_scan(rows=rows, columns=columns, angles=count, fps=2000)
    del series.settings["angles_deg"]
    turning = {"angle_start_deg": 7, "angle_step_deg": 180 / window, "max_projections": 2 * count, "window": window}
    series.settings |= turning | settings
    return series


def volume(series, number):
    settings = msgspec.convert(series.settings, ScanSettings)
    own = settings.windowing.projections_of(number)
    frames = series.frames | {"projections": series.frames["projections"][own.start : own.stop]}
    return Scan(volume_name(series.name, number), msgspec.to_builtins(settings.volume(number)), frames)


def begin(farm, series):
    farm.open(series)
    farm.send(series, [slot for slot in series.slots if slot[0] != "projections"])


def put(farm, series, indexes):
    path, urls = f"{scan_path(series.name)}/projections/{','.join(map(str, indexes))}", farm.ingest
    first = indexes[0] // 60 % len(urls)
    return farm.ask(
        "PUT", path, urls[first:] + urls[:first], data=series.frames["projections"][list(indexes)].tobytes()
    )


def send(farm, series, indexes):
    batches = [indexes[first : first + 60] for first in range(0, len(indexes), 60)]
    with ThreadPoolExecutor(4) as senders:
        for reply in senders.map(lambda batch: put(farm, series, batch), batches):
            assert reply.ok, reply.text


def finish(farm, series, projections):
    return farm.ask("POST", f"{scan_path(series.name)}/finish", json={"projections": projections})


def test_the_client_waits_for_a_first_latest_volume_while_there_is_hope(farm):
    with Client.from_file(farm.file) as client, ThreadPoolExecutor() as pool:
        begin(farm, series := random_series(12, stride=12))
        latest = volume_name(series.name, "latest")
        calls = [pool.submit(call, latest, wait_s=120) for call in (client.volume, client.wait)]
        with pytest.raises(Problem, match="No volume is final"):
            client.volume(latest, wait_s=1.5)
        send(farm, series, range(12))
        assert np.array_equal(calls[0].result(), client.volume(first := volume_name(series.name, 0)))
        assert (calls[1].result().name, calls[1].result().state) == (first, "complete")
        begin(farm, empty := random_series(12))
        send(farm, empty, range(5))
        assert finish(farm, empty, 5).ok
        with pytest.raises(Problem, match="the series is complete"):
            client.wait(volume_name(empty.name, "latest"))
        begin(farm, cancelled := random_series(12))
        client.cancel(cancelled.name)
        with pytest.raises(Problem, match="cancelled"):
            client.volume(volume_name(cancelled.name, "latest"))


def test_a_late_frame_holds_up_only_its_volumes_through_a_stall_and_a_takeover(start_farm):
    farm, series = start_farm(stall_after_s=1.0), random_series(100, stride=8)
    begin(farm, series)
    assert problem_code(farm.ask("GET", scan_path(volume_name(series.name, "latest"))), 409) == "not_final"
    send(farm, series, [index for index in range(100) if index != 25])
    eventually(lambda: (status := farm.status(series))["state"] == "stalled" and status["final_volumes"] == 10)
    farm.kill("coordinator-0")
    farm.restart("coordinator-0")
    assert farm.status(series)["missing_frames"] == {"projections": [25]}
    assert farm.status(volume(series, 2))["missing_frames"] == {"projections": [25]}
    assert farm.get(scan_path(volume_name(series.name, "latest"))).json()["volume"] == 11
    assert problem_code(farm.ask("GET", f"{scan_path(volume(series, 3).name)}/slices/0"), 409) == "not_final"

    assert problem_code(finish(farm, series, 99), 409) == "conflict"
    assert finish(farm, series, 100).json()["volumes"] == 12
    assert problem_code(finish(farm, series, 101), 409) == "conflict"
    assert problem_code(farm.put(series, "projections", 100, series.frames["flats"][0].tobytes()), 409) == "finished"
    send(farm, series, [25])
    farm.wait(series)
    for number in range(12):
        farm.check(volume(series, number))
    assert finish(farm, series, 100).json()["final_slices"] == 36


def test_a_long_series_outlasts_faults_and_is_deleted_whole(start_farm):
    farm = start_farm()
    series = random_series(count := EDGE + 300, rows=2, stride=(EDGE - 8) // 4)
    begin(farm, series)
    send(farm, series, range(EDGE // 2))
    for name in ("worker-0", "store-1", "coordinator-0"):
        farm.kill(name)
    send(farm, series, range(EDGE // 2 - 30, count))  # The second segment begins while nobody leads.
    farm.restart("coordinator-0")
    farm.restart("store-1")
    farm.check(volume(series, 4))
    eventually(lambda: any(blob.name.startswith("manifest") for blob in blobs_on(farm)))
    assert put(farm, series, range(EDGE - 5, EDGE + 5)).status_code == 200
    assert problem_code(farm.put(series, "projections", 9, series.frames["flats"][0].tobytes()), 409) == "conflict"
    assert finish(farm, series, count).ok
    farm.wait(series)
    assert [each["name"] for each in farm.get("/v1/scans").json()["scans"]] == [series.name]
    for index in (3, EDGE + 3):
        frame = farm.get(f"{scan_path(series.name)}/projections/{index}").content
        assert frame == series.frames["projections"][index].tobytes()
    for number in range(5):
        farm.check(volume(series, number))
    assert farm.ask("DELETE", scan_path(series.name)).ok
    farm.kill("coordinator-0")
    farm.restart("coordinator-0")
    assert problem_code(farm.ask("GET", f"{scan_path(volume(series, 0).name)}/slices/0"), 410) == "deleted"
    assert problem_code(put(farm, series, [1]), 410) == "deleted"
    eventually(lambda: not blobs_on(farm))


@pytest.mark.uncached
def test_a_cancelled_series_keeps_its_volumes_in_the_archive(start_farm, tmp_path):
    farm = start_farm(archive_dir=tmp_path / "archive")
    begin(farm, series := random_series(EDGE + 30, first_projection=EDGE - 18))
    send(farm, series, range(EDGE - 18, EDGE + 10))
    farm.check(volume(series, 0))
    farm.check(volume(series, 1))
    status = farm.ask("POST", f"{scan_path(series.name)}/cancel").json()
    assert (status["state"], status["saved_frames"], status["final_volumes"]) == ("cancelled", 32, 2)
    assert problem_code(put(farm, series, [EDGE + 10]), 409) == "cancelled"
    assert problem_code(finish(farm, series, EDGE + 10), 409) == "cancelled"
    archived(farm, series)
    farm.kill("coordinator-0")
    farm.restart("coordinator-0")
    farm.check(volume(series, 1))
    assert farm.status(volume(series, 2))["state"] == "cancelled"

    windows = {"window": 10, "stride": 9, "first_projection": EDGE - 9}
    with Client.from_file(farm.file) as client:
        client.rerun(series.name, "again", Rerun(**windows))
        again = replace(series, name="tests/again", settings=series.settings | windows)
        assert client.volumes(again.name).tobytes() == np.stack([volume(again, k).reference for k in (0, 1)]).tobytes()
        client.rerun(series.name, "too-early", Rerun(first_projection=EDGE - 30))
        with pytest.raises(Problem, match="1 of its volumes"):
            client.wait("tests/too-early")
        client.delete(series.name)
    eventually(lambda: not found_in(tmp_path / "archive", "**/projections.*"))


def test_an_archived_series_is_mended_although_nobody_reads_it(start_farm, tmp_path):
    farm = start_farm(archive_dir=(folder := tmp_path / "archive"))
    begin(farm, series := random_series(12, max_projections=12))
    send(farm, series, range(12))
    farm.wait(series)
    archived(farm, series)
    eventually(lambda: not farm.cluster()["audits_pending"])
    farm.kill("coordinator-0")  # The next one begins a pass at once.
    for file in (files := [*folder.glob("second-copies/*/projections.3.*"), *folder.glob("*/slices.1.*")]):
        file.unlink()
    farm.restart("coordinator-0")
    eventually(lambda: sum(file.exists() for file in files) == 2)


def test_other_windows_follow_a_running_series(farm):
    begin(farm, series := random_series(60, rows=8, columns=32))
    send(farm, series, range(30))
    optics = {"paganin": 50, "energy_kev": 20, "distance_mm": 5, "pixel_size_um": 3}
    changes = {"window": 15, "stride": 7, "first_projection": 2, "remove_rings": True, "bin": 2} | optics
    other = replace(series, name=f"{series.name}-2", settings=series.settings | changes)
    with Client.from_file(farm.file) as client:
        client.rerun(series.name, other.name, Rerun(**changes, row_range=(2, 6)))
        assert client.volume(volume_name(other.name, 1)).tobytes() == volume(other, 1).reference[1:3].tobytes()
        send(farm, series, range(30, 60))
        client.finish(series.name, 60)
        expected = np.stack([volume(other, number).reference[1:3] for number in range(7)])
        assert client.volumes(other.name).tobytes() == expected.tobytes()
        client.wait(series.name)
        assert client.volume(volume_name(series.name, "latest")).tobytes() == volume(series, 4).reference.tobytes()

        sweep = Sweep(row=3, centers=(14.0, series.settings["center"]))
        client.rerun(series.name, f"{series.name}-3", Rerun(sweep=sweep, first_projection=24))
        assert client.volume(f"{series.name}-3")[1].tobytes() == volume(series, 2).reference[3].tobytes()


def test_the_centre_is_searched_in_volume_0_and_every_volume_has_previews(farm):
    series = random_series(120, columns=48, window=40, center=None, max_projections=120)
    turned = np.radians(7 + 4.5 * np.arange(120))[:, None, None]
    shadow = np.exp(-(((np.arange(48) - 25.2 - 9 * np.cos(turned)) / 3) ** 2))
    series.frames["flats"][:], series.frames["projections"][:] = 50_000, 50_000 * np.exp(-shadow)
    begin(farm, series)
    send(farm, series, [*range(39), *range(40, 110)])
    with Client.from_file(farm.file) as client:
        for number in range(3):
            path = f"{scan_path(volume_name(series.name, number))}/previews/1"
            assert eventually(lambda path=path: farm.ask("GET", path)).headers["Slicefarm-Partial"] == "true"
        assert client.status(series.name).final_volumes == 0
        send(farm, series, [39, *range(110, 120)])
        series.settings["center"] = client.wait(series.name).center
    assert series.settings["center"] == pytest.approx(25.2, abs=0.5)
    for number in range(3):
        farm.check(volume(series, number))


def test_finishing_and_a_later_frame_never_both_win(farm):
    for later in (24, 25, EDGE, EDGE + 1):
        begin(farm, series := random_series(30, max_projections=2 * EDGE, stride=1000))
        pixels = series.frames["flats"][0].tobytes()
        with ThreadPoolExecutor(2) as racers:
            frame, end = (
                racers.submit(farm.put, series, "projections", later, pixels),
                racers.submit(finish, farm, series, 24),
            )
        assert (frame.result().status_code, end.result().status_code) in [(201, 409), (200, 409), (409, 200)]
        assert farm.put(series, "projections", later, pixels).ok == frame.result().ok
        assert farm.ask("DELETE", scan_path(series.name)).ok


@pytest.mark.uncached
def test_lost_slices_of_a_volume_are_recomputed(start_farm):
    farm = start_farm(stores=2)
    begin(farm, series := random_series(36, max_projections=36))
    send(farm, series, range(36))
    farm.wait(series)
    farm.settle()
    for copy in blobs_on(farm):
        if copy.name.startswith(("slices.4.", "slices.8.")):
            copy.write_bytes(b"rot")
    for number in range(3):
        farm.check(volume(series, number))
    assert farm.cluster()["counters"]["mismatched_results"] == 0


def test_requests_that_do_not_fit_a_series_or_a_scan_are_refused_by_name(farm):
    begin(farm, series := random_series(30))
    farm.open(scan := random_scan())
    for path, words in {
        f"{series.name}/slices/0": "Name a volume",
        f"{series.name}/volumes/5": "5 volumes at most",
        f"{series.name}/volumes/first": "The volume",
        f"{series.name}/volumes/0/slices/3": "3 rows",
        f"{scan.name}/volumes/0": "no series",
    }.items():
        assert problem_code(reply := farm.ask("GET", scan_path(path)), 422) == "invalid"
        assert words in reply.json()["detail"]
    for each, projections in ((scan, 3), (series, 61), (series, -1)):
        assert problem_code(finish(farm, each, projections), 422) == "invalid"
    send(farm, series, range(5))
    farm.ask("GET", f"{scan_path(volume_name(series.name, 0))}/previews/0")
    assert finish(farm, series, 5).ok
    farm.wait(series)
    assert farm.status(series)["volumes"] == farm.status(series)["final_volumes"] == 0
    assert farm.ask("DELETE", scan_path(scan.name)).ok


def test_a_wide_volume_behind_a_link_sends_its_sectors_before_its_last_frame(start_farm):
    farm = start_farm(workers=1, stores=2, capacities=msgspec.structs.replace(STATED, link_mb_s=4))
    phantom = Phantom(rows=5, angles_deg=7 + np.arange(600) * 0.6, off_middle=-0.2, photons=3000)
    series = random_series(600, rows=5, columns=512, window=300, max_projections=600, fps=100)
    series.frames = phantom.frames()
    series.settings |= {kind: len(series.frames[kind]) for kind in ("flats", "darks")}
    begin(farm, series)
    send(farm, series, range(300, 599))
    eventually(lambda: farm.total("returned_bytes"))
    send(farm, series, [599, *range(300)])
    with Client.from_file(farm.file) as client:
        assert (
            client.volumes(series.name).tobytes() == np.stack([volume(series, k).reference for k in (0, 1)]).tobytes()
        )


def test_rival_resends_and_killed_nodes_leave_one_winner_for_each_frame_and_slice(start_farm):
    farm = start_farm(coordinators=3, workers=3, stores=4)
    count, seen = EDGE + 2000, {}
    series = random_series(count, rows=20, columns=8, stride=700, first_projection=EDGE - 2106)
    rival = replace(series, frames={"projections": series.frames["projections"][::-1]})
    begin(farm, series)
    faults = {6500: lambda: farm.kill("worker-0"), 7500: lambda: farm.kill("store-0"), 8150: farm.take_over}

    def race(start):
        for fault in (fault for at, fault in faults.items() if start <= at < start + 50):
            fault()
        if (latest := farm.ask("GET", scan_path(volume_name(series.name, "latest")))).ok:
            seen.setdefault(number := latest.json()["volume"], farm.publications(volume(series, number)))
        own, other = range(start, min(count, start + 50)), range(start - 7, start + 7)
        with ThreadPoolExecutor(2) as both:
            replies = list(both.map(lambda each: put(farm, *each), [(series, own), (rival, other)]))
        assert {reply.status_code for reply in replies} <= {200, 201, 409}
        assert not all(replies)
        return [
            (each, indexes)
            for each, indexes, reply in zip((series, rival), (own, other), replies, strict=True)
            if reply
        ]

    with ThreadPoolExecutor(3) as senders:
        acknowledged = [each for some in senders.map(race, range(EDGE - 2106, count - 7, 50)) for each in some]
    promised = {
        index: each.frames["projections"][index].tobytes() for each, indexes in acknowledged for index in indexes
    }
    winners = replace(series, frames=series.frames | {"projections": series.frames["projections"].copy()})
    for number in range(6):
        for index in range(EDGE - 2106 + 700 * number, EDGE - 2094 + 700 * number):
            pixels = farm.get(f"{scan_path(series.name)}/projections/{index}").content
            assert promised.get(index, pixels) == pixels
            winners.frames["projections"][index] = np.frombuffer(pixels, "<u2").reshape(20, 8)
        farm.wait(one := volume(winners, number))
        published = farm.publications(one)
        assert seen.get(number, published) == published
        assert sorted((each["row"], each["digest"]) for each in published) == [
            *enumerate(map(slice_digest, one.reference))
        ]


def test_simulate_streams_a_series_and_rerun_takes_other_windows_of_it(farm):
    name, cluster = random_scan().name, ("--cluster", farm.file)
    shape = ("--rows", 4, "--columns", 64, "--angles", 50, "--projections", 200, "--stride", 25, "--fps", 500)
    assert "All 28 slices" in slicefarm("simulate", *cluster, "--scan", name, *shape, "--find-center").stdout
    assert "All 8 slices" in slicefarm("rerun", name, f"{name}-2", *cluster, "--window", 100).stdout
    listed = slicefarm("scans", *cluster, "--match", name).stdout
    assert " 7/7 volumes " in listed and " 2/2 volumes " in listed
    shown = " ".join(slicefarm("status", name, *cluster).stdout.split())
    assert "Volumes 7 of 7 final Slices 28 of 28 final" in shown


def test_a_rerun_whose_volume_0_cannot_give_the_centre_says_so(farm):
    begin(farm, series := random_series(36, center=None))
    send(farm, series, range(1, 36))
    with Client.from_file(farm.file) as client:
        client.cancel(series.name)
        client.rerun(series.name, f"{series.name}-2", Rerun())
        with pytest.raises(Problem, match="Give a center"):
            client.wait(f"{series.name}-2")


@pytest.mark.parametrize(
    "recipe",
    [{"center": None}, {"paganin": 50, "energy_kev": 20, "distance_mm": 5, "pixel_size_um": 3}],
    ids=["searched", "phase"],
)
def test_wide_volumes_that_are_corrected_late_equal_ordinary_scans(farm, recipe):
    phantom = Phantom(rows=4, angles_deg=7 + np.arange(560) * 0.6, drift=0)
    series = random_series(560, rows=4, columns=512, window=300, stride=130, max_projections=560, remove_rings=True)
    series.frames = phantom.frames()
    series.settings |= {"flats": 10, "darks": 3, "center": phantom.center} | recipe
    begin(farm, series)
    send(farm, series, range(560))
    with Client.from_file(farm.file) as client:
        series.settings["center"] = client.wait(series.name).center
        assert series.settings["center"] == pytest.approx(phantom.center, abs=0.5)
        expected = np.stack([volume(series, number).reference for number in range(3)])
        assert client.volumes(series.name).tobytes() == expected.tobytes()


def test_a_new_leaders_first_status_counts_a_segment_that_began_under_no_leader(start_farm):
    farm = start_farm(stores=2, workers=1, stall_after_s=600)
    begin(farm, series := random_series(24))
    farm.kill("coordinator-0")
    send(farm, series, range(7))
    for store in ("store-0", "store-1"):  # So that none tells of those frames.
        farm.kill(store)
    farm.restart("coordinator-0")
    assert farm.status(volume(series, 0))["saved_frames"] == 4 + 7
