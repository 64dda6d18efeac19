"""No scan is stranded, or completed with what is not its own, by the way in which it or its bridge ended."""

import asyncio
import subprocess
import types

import pytest
from msgspec.structs import replace

from slicefarm.bridges import bridge as running
from slicefarm.bridges import spool
from slicefarm.bridges.assembly import Geometry, References
from slicefarm.bridges.choices import Choices
from slicefarm.bridges.dectris.leading import superseded
from slicefarm.bridges.dectris.memory import Part, SeriesOptions
from slicefarm.client import AsyncClient
from slicefarm.net.loops import run_together
from tests.bridges import test_delivery
from tests.bridges.beamline import Beamline
from tests.bridges.rig import CENTER, new_scan
from tests.bridges.test_dectris_bridge import send, series
from tests.bridges.test_delivery import Taker, keep, run
from tests.bridges.test_series import Detector
from tests.bridges.test_spool import FRAME
from tests.bridges.test_windows import WINDOWS, check


def without_flats():
    (scan := new_scan()).frames["flats"] = []
    return scan


async def test_a_frame_that_has_waited_for_two_seconds_outlasts_a_power_cut(tmp_path):
    with spool.open_spool(tmp_path, 10**7) as opened:
        serial = await opened.buffer.add(FRAME)
        await run_together(asyncio.sleep(2), opened.buffer.keep_spilling())
    assert opened.buffer.on_disk == {serial}


async def test_a_scan_of_which_a_power_cut_left_nothing_is_reported_once(farm, bridges, caplog):
    await keep(farm, bridges, [scan := new_scan()])
    for file in bridges.held_files():
        file.unlink()
    assert await run(farm, bridges) == 3 and f"{scan.name}: None of its frames" in caplog.text
    assert await run(farm, bridges) == 0


async def test_deliver_lends_no_flats_to_another_groups_scan(farm, bridges):
    lender, own, other = new_scan(), without_flats(), without_flats()
    assert await run(farm, bridges, [lender]) == 0
    assert await run(farm, bridges, [own]) == 4
    assert await run(farm, bridges, [other], group=f"x{bridges.group}") == 4
    assert await run(farm, bridges, flats_from=lender.name) == 4
    farm.wait(own, "complete")
    with spool.open_spool(bridges.spool, 10**7) as opened:
        assert [scan.name for scan in opened.state.assembly.scans] == [other.name]


async def test_a_waiting_scan_is_sent_although_the_next_starts_options_do_not_go_with_its_own(farm, bridges):
    async def start(scans, **recipe):
        options = running.RunOptions(farm.file, bridges.spool, 10**8, bridges.group if scans else None)
        connect = (lambda intake: Taker(scans, intake)) if scans else None
        return await running.run_bridge(connect, Choices(recipe={"center": CENTER, **recipe}), options)

    scan = new_scan(tilt_deg=0.3)
    with pytest.MonkeyPatch.context() as patch:
        test_delivery.refuse(patch)
        assert await start([scan], tilt_deg=0.3) == 4
    assert await start([], helical_rows_per_turn=-4) == 0
    farm.check(scan)


async def test_a_helix_that_was_spooled_as_a_series_is_sent_as_it_was_taken(farm, bridges, monkeypatch):
    angles = (scan := new_scan(helical_rows_per_turn=-5)).settings["angles_deg"]
    spooled = Geometry(turning=(angles[0], angles[1] - angles[0], len(angles)), helical_rows_per_turn=-5)
    monkeypatch.setattr(test_delivery, "Geometry", lambda angles_deg: spooled)
    assert await run(farm, bridges, [scan], window=6) == 0
    farm.check(scan)


async def test_a_bridge_takes_no_more_than_its_scans_during_an_outage(farm, bridges, monkeypatch):
    class Waiting(Taker):
        async def listen(self):
            await super().listen()
            await asyncio.wait_for(self._intake.stopping.wait(), 20)
            asyncio.get_running_loop().call_later(0.5, is_back.set)

    async def open_later(*arguments):
        await is_back.wait()
        return await real(*arguments)

    real, is_back = AsyncClient.open, asyncio.Event()
    monkeypatch.setattr(AsyncClient, "open", open_later)
    options, scan = running.RunOptions(farm.file, bridges.spool, 10**8, bridges.group, scans=1, drain_s=0), new_scan()
    assert await running.run_bridge(lambda it: Waiting([scan], it), Choices(recipe={"center": CENTER}), options) == 0
    farm.check(scan)


async def test_what_may_be_live_view_leaves_half_of_the_disk_for_scans(tmp_path, monkeypatch):
    (beamline := Beamline()).says(running=True)
    beamline.live_view(30)
    beamline.start_camera("projections", 3)
    beamline.frames(range(3), "by hand")

    def usage(_):
        return types.SimpleNamespace(free=(20 - len(list(tmp_path.rglob("*.tiff")))) * FRAME.shape.size)

    monkeypatch.setattr("shutil.disk_usage", usage)
    monkeypatch.setattr("slicefarm.bridges.buffer.KEEP_FREE_BYTES", 0)
    with spool.open_spool(tmp_path, 10**7) as opened:
        opened.buffer.next_serial = 0
        serials = [await opened.buffer.add(FRAME) for _ in beamline.truth]
        assert serials == [aside.serial for aside in beamline.assembly.aside]
        are_lost = [bool(await opened.write_aside(replace(it, folder="some"))) for it in beamline.assembly.aside]
    assert are_lost == [False] * 10 + [True] * 20 + [False] * 3


@pytest.mark.parametrize("counts", [{}, {"flats": 2}])
def test_a_test_exposure_does_not_part_a_scan_from_its_closing_flats(counts):
    scans = Detector("fpf", counts=counts).take("ff pp x x ff ff pp ff").scans()
    assert scans == ["f1.0 f1.1 f5.0 f5.1 p2.0 p2.1", "f6.0 f6.1 f8.0 f8.1 p7.0 p7.1"]


def test_closing_flats_in_short_series_add_up_to_the_given_count():
    scans = Detector("fpf", counts={"flats": 2}).take("f f pp f f f f pp f ff pp").scans()
    assert scans == ["f1.0 f2.0 f4.0 f5.0 p3.0 p3.1", "f6.0 f7.0 f9.0 - p8.0 p8.1", "f10.0 f10.1 - - p11.0 p11.1"]


@pytest.mark.parametrize("last", ["flats", "darks"])
def test_a_series_that_is_stopped_before_all_of_a_kind_ends_and_says_how_to_get_volumes(farm, bridges, dectris, last):
    lender = new_scan()
    assert asyncio.run(run(farm, bridges, [lender])) == 0
    first, scan = "darks" if last == "flats" else "flats", new_scan(48)
    flags = "--center", CENTER, "--order", f"{first},projections,{last}", f"--{last}", 2, "--silence-s", 1
    bridge = bridges.connect(farm, "dectris", dectris.address, *flags, *WINDOWS)
    start, *images, end = series(2, scan.frames["projections"], step=15.0)
    send(dectris, [*series(1, scan.frames[first], first[:-1]), start, *images[:35], end])
    bridge.exits(3)
    bridge.name(scan)
    assert f"With --{last}-from previous" in bridge.log and not farm.status(scan)["final_slices"]
    assert farm.status(scan)["state"] == "cancelled"
    (advice,) = bridge.says(r"with: (slicefarm rerun .*)")
    subprocess.run([*advice.replace("SCAN", lender.name).split(), "--cluster", farm.file], check=True, timeout=100)
    scan.name += "-incomplete"
    scan.frames |= {kind: lender.frames[kind] for kind in ("flats", "darks")}
    check(farm, scan, range(3))


@pytest.mark.parametrize("last", ["flats", "darks"])
def test_with_previous_such_a_series_gives_its_volumes_by_itself(farm, bridges, dectris, last):
    first, lender, scan = "darks" if last == "flats" else "flats", new_scan(48), new_scan(48)
    flags = "--center", CENTER, "--order", f"{first},projections,{last}", f"--{last}", len(lender.frames[last])
    flags += f"--{last}-from", "previous", "--silence-s", 1
    bridge = bridges.connect(farm, "dectris", dectris.address, *flags, *WINDOWS, "--scans", 2)
    send(dectris, [*series(1, lender.frames[first], first[:-1]), *series(2, lender.frames["projections"], step=15.0)])
    send(dectris, series(3, lender.frames[last], last[:-1]))
    start, *images, end = series(5, scan.frames["projections"], step=15.0)
    send(dectris, [*series(4, scan.frames[first], first[:-1]), start, *images[:35], end])
    (scan.name,) = bridge.says(rf"(\S+): It was stopped before its {last}")
    bridge.exits(0)
    scan.frames[last] = lender.frames[last]
    check(farm, scan, range(3))
    assert any("previous scan's" in note for note in farm.status(scan)["warnings"])


@pytest.mark.parametrize(("between", "is_doubted"), [("f f f", True), ("f f f f", False)])
def test_a_scan_that_may_have_the_next_ones_flats_is_named(between, is_doubted):
    assembly = Detector("fpf", counts={"flats": 2}).take(f"f f pp {between} pp").assembly
    doubts = [remark.text.split(":")[0] for remark in assembly.remarks if remark.is_loss]
    assert doubts == [assembly.scans[0].name] * is_doubted


@pytest.mark.parametrize(("lengths", "replaced"), [((20, 10), [0]), ((10, 10), []), ((5, 20, 10), [0, 1]), ((30,), [])])
def test_earlier_flats_stay_only_if_they_fit_beside_the_retake(lengths, replaced):
    waiting = [Part("flats", number, "", list(range(length))) for number, length in enumerate(lengths)]
    assert [part.series_id for part in superseded(waiting, SeriesOptions(counts={"flats": 20}))] == replaced


async def test_a_scan_whose_darks_a_restart_cut_off_waits_until_it_is_lent_others(farm, bridges, monkeypatch):
    lender, scan = new_scan(), new_scan()
    assert await run(farm, bridges, [lender]) == 0
    scan.frames["darks"] = []
    monkeypatch.setattr(test_delivery, "References", lambda n, frames: References(n or 3, frames, were_taken=True))
    assert await run(farm, bridges, [scan]) == 3 and bridges.held_files()
    assert await run(farm, bridges, darks_from=lender.name) == 0
    farm.wait(scan, "complete")


def test_a_series_counts_as_stopped_early_whatever_length_it_is_declared_with():
    (beamline := Beamline("Start", "End")).assembly.chosen = {"window": 4}
    beamline.scan(abort_at=7)
    beamline.sequencer.gave_up_waiting()
    assert list(filter(beamline.assembly.scans[0].was_stopped_before, ["flats", "darks"])) == ["darks"]
