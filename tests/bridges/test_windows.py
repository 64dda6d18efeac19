"""Series of volumes through both bridges."""

from unittest.mock import Mock

import msgspec
import pytest

from slicefarm.bridges.assembly import Assembly, Frame, Geometry
from slicefarm.bridges.choices import Choices
from slicefarm.bridges.dectris.memory import Memory, SeriesOptions
from slicefarm.bridges.dectris.messages import Image, Start
from slicefarm.bridges.dectris.series import Sorter
from slicefarm.bridges.uploader import Uploader
from slicefarm.client import Problem, ScanSettings
from tests.bridges.beamline import Beamline
from tests.bridges.rig import CENTER, START_DEG, new_scan
from tests.bridges.test_dectris_bridge import send, series
from tests.bridges.test_pva_bridge import PLAN, Shooter, connect, searches_only_loopback
from tests.bridges.test_series import MOVING, SHAPE
from tests.system.test_series import volume
from tests.waiting import eventually

__all__ = ["searches_only_loopback"]
WINDOWS = "--window", 12, "--stride", 9, "--scans", 1


def check(farm, scan, volumes, state="complete"):
    del scan.settings["angles_deg"]
    turning = {"angle_start_deg": START_DEG, "angle_step_deg": 15, "max_projections": 48}
    scan.settings |= turning | {"window": 12, "stride": 9}
    eventually(lambda: farm.status(scan)["final_volumes"] == len(volumes))
    eventually(lambda: (farm.status(scan)["state"] == "complete") == (state == "complete"))
    for each in (volume(scan, number) for number in volumes):
        assert farm.slice(each.name, 3).tobytes() == each.reference[3].tobytes()


@pytest.mark.parametrize(
    ("unsent", "volumes"), [((), range(5)), (range(35, 48), range(3)), ([19], [0, 3, 4])], ids=["whole", "ended", "gap"]
)
def test_a_dectris_series_gives_a_volume_for_each_whole_window(farm, bridges, dectris, unsent, volumes):
    bridge, scan = bridges.connect(farm, "dectris", dectris.address, "--center", CENTER, *WINDOWS), new_scan(48)
    start, *images, end = series(3, scan.frames["projections"], step=15.0)
    send(dectris, series(1, scan.frames["darks"], "dark") + series(2, scan.frames["flats"], "flat"))
    send(dectris, [start, *(image for index, image in enumerate(images) if index not in unsent), end])
    bridge.exits(3 if unsent == [19] else 0)
    bridge.name(scan)
    check(farm, scan, volumes, "stalled" if unsent == [19] else "complete")


@pytest.mark.parametrize(("taken", "finished"), [(40, 21), (25, 30)])
def test_a_series_that_someone_has_finished_leaves_the_spool(farm, bridges, dectris, taken, finished):
    bridge, scan = bridges.connect(farm, "dectris", dectris.address, "--center", CENTER, *WINDOWS), new_scan(48)
    start, *images, end = series(3, scan.frames["projections"], step=15.0)
    send(dectris, series(1, scan.frames["darks"], "dark") + series(2, scan.frames["flats"], "flat"))
    send(dectris, [start, *images[:15]])
    [listed] = eventually(lambda: farm.get(f"/v1/scans/{bridges.group}").json()["scans"])
    assert farm.ask("POST", f"/v1/scans/{listed['name']}/finish", json={"projections": finished}).ok
    send(dectris, [*images[15:taken], end])
    bridge.exits(0)
    assert len(list(bridges.spool.glob("aside/**/later-projections/*"))) == max(0, taken - finished)


def test_a_pvaccess_series_ends_when_live_view_begins(farm, bridges, start_camera):
    shooter, scan = Shooter(start_camera()), new_scan(35)
    bridge = connect(bridges, farm, shooter.camera, *PLAN, "--angles", 100_000, *WINDOWS)
    shooter.scan(scan)
    shooter.live_view(12)
    bridge.exits(0)
    bridge.name(scan)
    check(farm, scan, range(3))


@pytest.mark.parametrize("was_away", [False, True])
def test_a_long_series_keeps_a_small_state_and_knows_its_gaps_and_whether_it_saw_its_end(was_away):
    assembly = Assembly("g/s", {"window": 100})
    sorter = Sorter(assembly, SeriesOptions(), Memory())
    sorter.started(Start(series_id=1, number_of_images=10**8, goniometer=MOVING), "")
    for index in [*range(7000), *range(7002, 20_000), 5]:
        sorter.image(Image(series_id=1, image_id=index), Frame(index, index, SHAPE), "")
        for kind, saved in (scan := assembly.scans[0]).queue:
            scan.placed[kind][saved] = None
        scan.queue = []
    assert len(msgspec.msgpack.encode([assembly, sorter.memory])) < 3000 and len(assembly.aside) == 1
    if was_away:
        sorter.was_away()
    sorter.ended()
    assert scan.lost == {"never came": [("projections", 7000), ("projections", 7001)]}
    assert (scan.counts["projections"], scan.may_lack_its_last) == (20_000, was_away)


def test_a_series_after_many_turns_begins_at_the_same_angle_without_them():
    rotation = Choices(recipe={}, window=12)._rotation(Geometry(turning=(108_030.0, 15.0, 48)))
    assert ScanSettings(rows=2, columns=4, flats=1, **rotation).angle_deg(1) == 45


async def test_a_series_that_finds_no_room_is_declared_with_the_length_at_which_it_ended():
    async def open_if_short(name, settings, acquisition):
        if settings.angles > 100:
            raise Problem(429, "no_room", "It is too long.")

    assembly, choices = Assembly("g/s"), Choices(recipe={}, window=12)
    assembly.begin("1", "", SHAPE, geometry := Geometry(turning=(0, 15, 10**8)), {})
    assembly.place("projections", 29, Frame(1, 29, SHAPE))
    assembly.end()
    uploader = Uploader(Mock(open=open_if_short), choices, "g", Mock(state=Mock(assembly=assembly)), Mock(), Mock())
    settings = ScanSettings(rows=2, columns=4, flats=1, **choices._rotation(geometry))
    assert (await uploader._declare(assembly.scans[0], settings))[1].angles == 30


@pytest.mark.parametrize("taken", [35, 48])
@pytest.mark.parametrize("counted", [(), ("--flats", 2)])
def test_a_dectris_series_does_not_wait_for_closing_flats(farm, bridges, dectris, taken, counted):
    flags = "--center", CENTER, "--order", "darks,flats,projections,flats", *counted, *WINDOWS[:4]
    bridge, scan = bridges.connect(farm, "dectris", dectris.address, *flags), new_scan(48)
    start, *images, end = series(3, scan.frames["projections"], step=15.0)
    send(dectris, series(1, scan.frames["darks"], "dark") + series(2, scan.frames["flats"], "flat"))
    send(dectris, [start, *images[:taken], end, *series(4, new_scan().frames["flats"], "flat")])
    assert bridge.says(r"frames are (\w+)") == ["saved"]
    bridge.name(scan)
    check(farm, scan, range(5 if taken == 48 else 3))
    bridge.stops(0 if taken == 48 else 4)  # After an abort they may lead the next scan.
    assert len(list(bridges.spool.glob("aside/closing/flats/*"))) + len(bridges.held_files()) == 2


@pytest.mark.parametrize("abort_at", [7, None])
def test_a_pvaccess_series_does_not_wait_for_closing_flats(abort_at):
    (beamline := Beamline("Both", "Both")).assembly.chosen = {"window": 4}
    beamline.scan(abort_at=abort_at)
    assert beamline.stop() == {0: []} and not beamline.reports_loss
    assert len(beamline.aside) == (0 if abort_at else 5)
