"""Projections that bring their own angles, and scans that stay one frame short."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from slicefarm import Client
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Rerun
from slicefarm.model.scan import ScanSettings, volume_name
from tests.system.farm import ACQUISITION, problem_code, scan_path
from tests.system.scans import random_scan
from tests.system.test_series import begin, random_series, send, volume
from tests.waiting import eventually


def send_measured(client, farm, scan, angles, indexes):
    begin(farm, scan)
    client.open(scan.name, msgspec.convert(scan.settings, ScanSettings), ACQUISITION)
    frames = scan.frames["projections"]
    with ThreadPoolExecutor(8) as senders:
        list(senders.map(lambda k: client.put_frame(scan.name, "projections", k, frames[k], angles[k]), indexes))


def rippled(count, step_deg):
    return (1.004 * step_deg * np.arange(count) + 0.3 * np.sin(np.arange(count))).tolist()


def declaring(scan, angles, name=None):
    settings = scan.settings | {"angles_deg": angles, "measured_angles": False}
    frames = scan.frames | {"projections": scan.frames["projections"][: len(angles)]}
    return replace(scan, name=name or scan.name, settings=settings, frames=frames)


@pytest.mark.parametrize(("columns", "count"), [(24, 12), (512, 130)])
def test_a_scan_gets_the_slices_of_one_that_declared_its_measured_angles(farm, columns, count):
    scan, angles = random_scan(rows=2, columns=columns, angles=count, measured_angles=True), rippled(count, 180 / count)
    last = scan.name, "projections", count - 1, scan.frames["projections"][-1]
    with Client.from_file(farm.file) as client:
        send_measured(client, farm, scan, angles, range(count - 1))
        with pytest.raises(Problem, match="must give 1"):
            client.put_frame(*last)
        client.rerun(scan.name, f"{scan.name}-short", Rerun(incomplete=True, at_once=True))
        farm.check(short := declaring(scan, angles[:-1], f"{scan.name}-short"))
        assert farm.status(short)["incomplete"]

        client.put_frame(*last, angles[-1])
        farm.check(declaring(scan, angles))
        client.put_frame(*last, angles[-1])
        with pytest.raises(Problem, match="with the angle"):
            client.put_frame(*last, 0)
        assert list(client.recipe(scan.name).settings.angles_deg) == angles
        client.rerun(scan.name, f"{scan.name}-again", Rerun())
        farm.check(declaring(scan, angles, f"{scan.name}-again"))
    assert float(farm.get(f"{scan_path(scan.name)}/projections/3").headers["Slicefarm-Angles"]) == angles[3]


@pytest.mark.parametrize("speed", [1.004, 1.1], ids=["steady", "strayed"])
def test_measured_angles_are_summed_as_they_come_and_again_if_they_stray_from_the_plan(start_farm, speed):
    farm, count = start_farm(workers=2), 200
    scan = random_scan(rows=3, columns=512, angles=count, measured_angles=True)
    angles = (180 / count * (speed * np.arange(count) + 0.1 * np.sin(np.arange(count)))).tolist()
    with Client.from_file(farm.file) as client:
        send_measured(client, farm, scan, angles, range(count - 1))
        eventually(lambda: farm.total("updates") >= 0.9 * scan.updates)
        client.put_frame(scan.name, "projections", count - 1, scan.frames["projections"][-1], angles[-1])
    farm.check(declaring(scan, angles))


def test_each_volume_of_a_series_has_its_own_measured_angles(farm):
    series, angles = random_series(30, stride=9, max_projections=30, measured_angles=True), rippled(30, 15)
    with Client.from_file(farm.file) as client:
        send_measured(client, farm, series, angles, range(30))
    for number in range(3):
        farm.check(declaring(volume(series, number), angles[9 * number :][:12]))


def test_angles_that_would_be_ignored_or_never_change_are_named(farm):
    farm.open(plain := random_scan())
    path, pixels = f"{scan_path(plain.name)}/projections/0", plain.frames["projections"][0].tobytes()
    assert problem_code(farm.ask("PUT", path, farm.ingest, data=pixels, headers={"Slicefarm-Angles": "1"}), 422)
    assert farm.ask("DELETE", scan_path(plain.name)).ok
    with Client.from_file(farm.file) as client:
        send_measured(client, farm, stuck := random_scan(measured_angles=True), [5] * 12, range(12))
        with pytest.raises(Problem, match="Every angle is 5"):
            client.wait(stuck.name)


def test_a_scan_or_a_series_that_stalls_one_frame_short_keeps_its_previews(start_farm):
    farm, scan, series = start_farm(stall_after_s=0.5, stores=2), random_scan(), random_series(30)
    farm.open(scan)
    farm.send(scan, scan.slots[:-1])
    begin(farm, series)
    send(farm, series, range(23))
    for each, name in ((scan, scan.name), (series, volume_name(series.name, 1))):
        farm.wait(each, "stalled")
        path = f"{scan_path(name)}/previews/1"
        eventually(lambda path=path: farm.ask("GET", path).headers.get("Slicefarm-Projections") == "11")
        assert farm.status(each)["state"] == "stalled"


def test_a_volume_that_cannot_be_made_holds_up_only_itself(farm):
    series, angles = random_series(48, max_projections=48, measured_angles=True), rippled(48, 15)
    angles[12:24], series.frames["projections"][24:36] = [180] * 12, 0  # The stage sticks, and then the beam is lost.
    with Client.from_file(farm.file) as client:
        send_measured(client, farm, series, angles, range(47))
        farm.wait(volume(series, 1), "failed")
        client.put_frame(series.name, "projections", 47, series.frames["projections"][47], angles[47])
        with pytest.raises(Problem, match="Volume 1 cannot be made"):
            client.wait(series.name)
    assert farm.status(series)["final_volumes"] == 3
    farm.check(declaring(volume(series, 3), angles[36:]))


def test_volumes_tell_the_next_leader_s_readers_of_their_angles_blanks_and_failures(start_farm):
    farm = start_farm(stores=2, workers=1)
    series, angles = random_series(48, max_projections=48, measured_angles=True), rippled(48, 15)
    angles[24:], series.frames["projections"][14:17] = [360] * 24, 0
    paths = [f"{scan_path(volume_name(series.name, k))}{part}" for k in range(4) for part in ("", "/recipe")]
    with Client.from_file(farm.file) as client:
        send_measured(client, farm, series, angles, range(48))
        farm.wait(series, "failed")
        client.rerun(series.name, "first", Rerun(volumes=1))
        client.wait("tests/first")
        recipe = client.recipe("tests/first/volumes/0")
        before = [farm.get(path).json() for path in paths]
        assert before[3]["settings"]["skip_projections"] == [2, 3, 4] and "angle" in before[6]["warnings"][0]
        farm.kill("coordinator-0")
        farm.restart("coordinator-0")
        assert [farm.get(path).json() for path in paths] == before
        client.delete(series.name)
        assert client.recipe("tests/first/volumes/0") == recipe and recipe.settings.angles_deg == tuple(angles[:12])


def test_a_sender_that_has_lost_a_frame_gets_the_incomplete_rerun_before_its_scan_stalls(start_farm):
    farm, scan = start_farm(stall_after_s=600, stores=2, workers=1), random_scan()
    farm.open(scan)
    farm.send(scan, scan.slots[:-1])
    with Client.from_file(farm.file) as client:
        client.rerun(scan.name, f"{scan.name}-2", Rerun(incomplete=True, at_once=True))
        status = client.wait(f"{scan.name}-2")
    assert status.incomplete and "without 1 of 12 projections" in status.warnings[0]
    assert farm.status(scan)["state"] == "acquiring"
