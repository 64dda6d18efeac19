"""Whatever is in a spool is delivered as it was taken, or stays there. No scan blocks another."""

import asyncio
import errno
import itertools
import os
import random
import shutil
import socket
import threading
import uuid
import zipfile
from pathlib import Path

import numpy as np
import pytest
import tifffile

from slicefarm.bridges import bridge as running
from slicefarm.bridges import buffer, spool, uploader
from slicefarm.bridges.assembly import Assembly, Frame, Geometry, References
from slicefarm.bridges.borrowing import Previous
from slicefarm.bridges.choices import Choices
from slicefarm.bridges.pixels import Packed, Shape
from slicefarm.bridges.state import StateDrafts
from slicefarm.client import AsyncClient, Problem
from tests.bridges.rig import CENTER, new_scan
from tests.bridges.test_dectris_bridge import messages, projections, send, series
from tests.system.farm import scan_path
from tests.waiting import eventually

TIMES = itertools.count()


class Taker:
    """A detector that has taken these scans already. A function among them is called once those before it are sent."""

    def __init__(self, scans, intake):
        self._scans, self._intake = scans, intake

    def memory(self):
        return b"", []

    async def listen(self):
        assembly, numbers = self._intake.assembly, itertools.count()
        for scan in self._scans:
            if callable(scan):
                self._intake.settle()
                await self._intake.changed.until(lambda: not assembly.scans or None)
                await asyncio.to_thread(scan)
                continue
            shape = Shape(*scan.frames["projections"].shape[1:], "uint16")
            held = {
                kind: [await self._intake.hold(Packed(shape, "", memoryview(f.tobytes())), next(numbers)) for f in some]
                for kind, some in scan.frames.items()
            }
            lead = {kind: References(len(held[kind]), dict(enumerate(held[kind]))) for kind in ("darks", "flats")}
            geometry = Geometry(angles_deg=tuple(scan.settings["angles_deg"]))
            assembly.begin(f"20270105-{next(TIMES):06}-{uuid.uuid4().hex}", "a test", shape, geometry, lead)
            scan.name = assembly.open.name
            for index, frame in enumerate(held["projections"]):
                assembly.place("projections", index, frame)
        self._intake.settle()


async def run(farm, bridges, scans=(), group=None, center=CENTER, **choices):
    """Without scans or a group, this is `bridge deliver`."""
    group = group or (bridges.group if scans else None)
    connect = (lambda intake: Taker(scans, intake)) if group else None
    recipe = {} if center is None else {"center": center}
    options = running.RunOptions(farm.file, bridges.spool, 10**8, group)
    return await running.run_bridge(connect, Choices(recipe=recipe, **choices), options)


def refuse(patch, is_refused=lambda name: True):
    """As a cluster does that can never store the scan."""
    real = AsyncClient.open

    async def open_scan(client, name, *arguments, **options):
        if is_refused(name):
            raise Problem(429, "overloaded", "Too large.", {"retry_after_s": 60, "waiting_may_help": False})
        return await real(client, name, *arguments, **options)

    patch.setattr(AsyncClient, "open", open_scan)


def fail_to_write_state(patch, number):
    def fail(*_):
        raise OSError(number, os.strerror(number))

    patch.setattr(spool, "write_file", fail)
    patch.setattr(StateDrafts, "write", fail)


async def keep(farm, bridges, scans, **choices):
    with pytest.MonkeyPatch.context() as patch:
        refuse(patch)
        assert await run(farm, bridges, scans, **choices) == 4


async def test_a_frame_that_cannot_be_read_for_now_is_sent_later(farm, bridges, monkeypatch):
    await keep(farm, bridges, [scan := new_scan()])
    real, calls = buffer.read_file, itertools.count()

    def read_file(*arguments):
        if next(calls) < 20:
            raise OSError(24, "Too many open files")
        return real(*arguments)

    monkeypatch.setattr(buffer, "read_file", read_file)
    assert await run(farm, bridges) == 0
    farm.check(scan)


@pytest.mark.parametrize("seed", range(3))
async def test_random_disk_errors_and_refusals_cost_no_spooled_frame(farm, bridges, seed):
    await keep(farm, bridges, scans := [new_scan() for _ in range(3)])
    draw = random.Random(seed)

    def failing(real):
        def call(*arguments):
            if draw.random() < 0.2:
                raise OSError(5, "Input/output error")
            return real(*arguments)

        return call

    for _ in range(2):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(buffer, "read_file", failing(buffer.read_file))
            patch.setattr(buffer, "write_file", failing(buffer.write_file))
            refuse(patch, lambda _: draw.random() < 0.5)
            assert await run(farm, bridges) in (0, 4)
    assert await run(farm, bridges) == 0
    for scan in scans:
        farm.check(scan)


@pytest.mark.parametrize("goes_late", [True, False], ids=["it goes as the next start lists it", "it stays"])
async def test_the_file_of_a_saved_frame_that_outlives_its_bridge_is_no_loss(farm, bridges, monkeypatch, goes_late):
    await keep(farm, bridges, [scan := new_scan()])
    late, real = [], spool.Spool.sort_out_strays

    def unlink(file, *_, **__):
        late.append(file)
        raise OSError(5, "Input/output error")

    with monkeypatch.context() as patch:
        patch.setattr(Path, "unlink", unlink)
        assert await run(farm, bridges) == 0
        await asyncio.to_thread(eventually, lambda: len(late) >= 16)

    def sort_out_strays(opened):
        real(opened)
        for file in bridges.held_files() if goes_late else ():
            file.unlink()

    monkeypatch.setattr(spool.Spool, "sort_out_strays", sort_out_strays)
    assert await run(farm, bridges) == 0
    assert not list(bridges.spool.glob("*/*"))
    farm.check(scan)


@pytest.mark.parametrize("next_group", [None, "other"])
async def test_a_kept_scan_has_its_own_options_and_flats(farm, bridges, next_group):
    assert await run(farm, bridges, [lender := new_scan()]) == 0
    await keep(farm, bridges, [scan := new_scan()])
    assert await run(farm, bridges, group=next_group, center=5.0, flats_from=lender.name) == 0
    farm.check(scan)


async def test_a_kept_scan_without_flats_takes_only_those_from_the_next_start(farm, bridges):
    assert await run(farm, bridges, [lender := new_scan()]) == 0
    assert await run(farm, bridges, [scan := new_scan(flats=0, flat_value=1.0)]) == 4
    assert await run(farm, bridges, group=bridges.group, center=5.0, flats_from=lender.name) == 0
    assert farm.status(scan)["center"] == CENTER


async def test_deliver_ends_although_a_frame_of_an_open_scan_stays_unreadable(farm, bridges, monkeypatch):
    await keep(farm, bridges, [new_scan()])
    with spool.open_spool(bridges.spool, 1) as opened:
        opened.state.protocol, opened.state.assembly.scans[0].ended = b"in mid-series", False
        await opened.save()

    def read_file(*_):
        raise OSError(5, "Input/output error")

    monkeypatch.setattr(buffer, "read_file", read_file)
    monkeypatch.setattr(uploader, "_READ_PATIENCE_S", 0)
    assert await run(farm, bridges) == 4 and len(bridges.held_files()) == 16


async def test_previous_never_lends_across_groups(farm, bridges):
    assert await run(farm, bridges, [new_scan()]) == 0
    assert await run(farm, bridges, [new_scan(flats=0, flat_value=1.0)], "other", flats_from="previous") == 4


async def test_flats_that_a_lenders_replace_are_set_aside(farm, bridges):
    assert await run(farm, bridges, [lender := new_scan()]) == 0
    assert await run(farm, bridges, [scan := new_scan()], flats_from=lender.name) == 0
    files = sorted(bridges.spool.glob("aside/**/*.tiff"))
    assert np.array_equal([tifffile.imread(file) for file in files], scan.frames["flats"])


async def test_a_scan_that_has_no_room_blocks_no_later_one(farm, bridges, monkeypatch):
    large, small = new_scan(), new_scan()
    refuse(monkeypatch, lambda name: name == large.name)
    assert await run(farm, bridges, [large, small]) == 4
    farm.check(small)


async def test_a_stalled_disk_keeps_no_frame_from_the_cluster(farm, bridges, monkeypatch):
    with spool.open_spool(bridges.spool, 1):
        real, recovered, scan = spool.write_file, threading.Event(), new_scan()
    monkeypatch.setattr(spool, "write_file", lambda *arguments: recovered.wait() and real(*arguments))
    bridge, scan.name = asyncio.create_task(run(farm, bridges, [scan])), ""
    try:
        await asyncio.to_thread(
            eventually, lambda: scan.name and farm.ask("GET", scan_path(scan.name)).status_code < 300
        )
        await asyncio.to_thread(farm.check, scan)
    finally:
        recovered.set()
    assert await bridge == 0


async def test_a_scan_goes_on_although_every_store_that_it_began_with_is_gone(farm, bridges, monkeypatch):
    real, calls, scan = AsyncClient.open, itertools.count(), new_scan()

    async def open_scan(client, name, settings, acquisition):
        is_new = await real(client, name, settings, acquisition)
        if not next(calls):
            client._opened(name).ingest_urls[:] = [f"http://127.0.0.1:{gone.getsockname()[1]}"]
        return is_new

    monkeypatch.setattr(AsyncClient, "open", open_scan)
    with socket.socket() as gone:
        gone.bind(("127.0.0.1", 0))
        assert await asyncio.wait_for(run(farm, bridges, [scan]), 60) == 0
    farm.check(scan)


async def test_a_centre_that_the_cluster_refuses_is_searched_for(farm, bridges):
    scan = new_scan(columns=64)
    scan.settings["angles_deg"] = [30.0 * index for index in range(12)]
    assert await run(farm, bridges, [scan], center=1.0) == 0
    assert any("searched for instead" in warning for warning in farm.status(scan)["warnings"])


@pytest.mark.parametrize("recipe", [{"bin": 2}, {"slice_width": 96}])
def test_options_that_depend_on_the_frames_size_are_accepted(recipe):
    assert Choices(recipe=recipe).recipe == recipe


def test_a_lender_that_lacks_a_flat_is_refused(farm, bridges, dectris):
    flags = "--order", "flats,projections,flats", "--flats", 2, "--center", CENTER, "--scans", 1
    bridge, scan = bridges.connect(farm, "dectris", dectris.address, *flags), new_scan()
    flats = [series(series_id, scan.frames["flats"], "flat") for series_id in (1, 3)]
    send(dectris, flats[0] + projections(scan, 2) + flats[1][:2] + flats[1][3:])
    bridge.exits(3)
    bridge.name(scan)
    bridge = bridges.start(farm, "dectris", dectris.address, "--flats-from", scan.name)
    bridge.says("cannot lend its flats")
    bridge.exits(1)


def test_a_series_carries_on_after_its_lender_is_deleted(farm, bridges, dectris):
    flags = farm, "dectris", dectris.address, "--center", CENTER, "--flats-from", "previous"
    bridge, lender, scan = bridges.connect(*flags), new_scan(), new_scan(darks=0)
    scan.frames["flats"], stream = lender.frames["flats"], projections(scan, 4)
    send(dectris, messages(lender) + stream[:6])
    bridge.name(lender, scan)
    eventually(lambda: farm.status(scan)["saved_frames"] == 7)
    bridge.stops(4)
    farm.wait(lender)
    assert farm.ask("DELETE", scan_path(lender.name)).status_code < 300
    bridge = bridges.connect(*flags, "--scans", 1)
    send(dectris, stream[6:])
    bridge.exits(0)
    farm.check(scan)


def test_a_scan_keeps_its_corrections_through_a_restart(farm, bridges, dectris, tmp_path):
    np.savetxt(tmp_path / "shifts", shifts := np.sin(np.arange(24)).reshape(12, 2))
    (tmp_path / "lens").write_text("xcenter = 9\nycenter = 4\nfactor0 = 1.02")
    flags = "--shifts", tmp_path / "shifts", "--distortion", tmp_path / "lens", "--beam-hardening", "1,0.1"
    flags, lens = (farm, "dectris", dectris.address, "--center", CENTER, *flags), {"xcenter": 9, "ycenter": 4}
    scan = new_scan(shifts_px=shifts.tolist(), distortion=lens | {"factors": [1.02]}, beam_hardening=(1, 0.1))
    bridge = bridges.connect(*flags)
    send(dectris, (stream := messages(scan))[:-3])
    bridge.name(scan)
    eventually(lambda: farm.status(scan)["saved_frames"] == 14)
    bridge.stops(4)
    bridge = bridges.connect(*flags, "--scans", 1)
    send(dectris, stream[-3:])
    bridge.exits(0)
    farm.check(scan)


def test_deliver_sends_a_scan_that_awaited_its_closing_flats(farm, bridges, dectris):
    flags = "--order", "darks,flats,projections,flats", "--center", CENTER
    bridge, scan = bridges.connect(farm, "dectris", dectris.address, *flags), new_scan()
    send(dectris, messages(scan))
    eventually(lambda: len(bridges.held_files()) == 16)
    bridge.stops(4)
    bridge = bridges.start(farm, "deliver")
    bridge.exits(3)
    bridge.name(scan)
    farm.check(scan)


def test_deliver_ends_although_a_refused_scan_is_open(farm, bridges, dectris):
    bridge = bridges.connect(farm, "dectris", dectris.address)
    send(dectris, projections(new_scan(), 1)[:6])
    bridge.says("It has no flats")
    bridge.stops(4)
    bridges.start(farm, "deliver").exits(4)


def test_half_a_scan_on_another_cluster_is_not_called_saved(farm, start_farm, bridges, dectris):
    flags, scan = ("dectris", dectris.address, "--center", CENTER), new_scan()
    bridge = bridges.connect(farm, *flags)
    send(dectris, messages(scan)[:12])
    bridge.name(scan)
    eventually(lambda: farm.status(scan)["saved_frames"] == 7)
    bridge.stops(4)
    bridge = bridges.connect(start_farm(workers=1), *flags, "--scans", 1)
    send(dectris, messages(scan)[12:])
    bridge.exits(3)
    assert "7 of 16 frames are lost. These went to another cluster" in bridge.log


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0", "0.10.0"])
def test_a_spool_of_an_earlier_release_is_delivered_whole(farm, bridges, release):
    """`write_spool.py` made it. Every pixel of frame n of its 16 is 1000 + n."""
    zipfile.ZipFile(Path(__file__).with_name(f"spool-{release}.zip")).extractall(bridges.spool)
    bridge = bridges.start(farm, "deliver", "--center", CENTER)
    bridge.exits(0)
    bridge.name(scan := new_scan())
    slots = [(kind, index) for kind, frames in scan.frames.items() for index in range(len(frames))]
    saved = [farm.get(f"{scan_path(scan.name)}/{kind}/{index}").content for kind, index in slots]
    assert [set(np.frombuffer(frame, "<u2")) for frame in saved] == [{1000 + n} for n in range(16)]
    assert farm.status(scan)["center"] == CENTER and not bridges.held_files()


async def test_a_scan_that_an_earlier_release_began_without_naming_its_acquisition_is_finished(farm, bridges):
    real_open, real_put, names = AsyncClient.open, uploader.Uploader._put, []

    async def open_unnamed(client, name, settings, acquisition):
        names.append(name)
        return await real_open(client, name, settings)

    async def put_some(self, scan, kind, index, packed):
        if index > 4:
            await asyncio.to_thread(eventually, lambda: farm.get(scan_path(names[0])).json()["acquisition"])
            raise Problem(403, "forbidden", "The bridge ends here.")
        await real_put(self, scan, kind, index, packed)

    fixture = zipfile.ZipFile(Path(__file__).with_name("spool-0.10.0.zip"))
    fixture.extractall(bridges.spool)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(AsyncClient, "open", open_unnamed)
        patch.setattr(uploader.Uploader, "_put", put_some)
        assert await run(farm, bridges) == 4
    shutil.rmtree(bridges.spool)
    fixture.extractall(bridges.spool)
    assert await run(farm, bridges) == 0
    assert not bridges.held_files()
    await asyncio.to_thread(eventually, lambda: farm.get(scan_path(names[0])).json()["saved_frames"] == 16)


@pytest.mark.parametrize("deleted", [1, 2])
async def test_a_deleted_previous_scan_gives_way_to_the_one_before_it_or_to_none(farm, bridges, deleted):
    *earlier, scan = new_scan(), new_scan(darks=0), new_scan(darks=0)

    def delete():
        for each in earlier[-deleted:]:
            farm.wait(each)
            assert farm.ask("DELETE", scan_path(each.name)).status_code < 300

    assert await run(farm, bridges, [*earlier, delete, scan], darks_from="previous") == 0
    if deleted == 1:
        scan.frames["darks"], scan.settings["darks"] = earlier[0].frames["darks"], 2
    farm.check(scan)


@pytest.mark.parametrize("flats", [{"flats": 0, "flat_value": 1.0}, {}], ids=["refused", "delivered"])
async def test_a_scan_of_an_earlier_start_does_not_count_towards_the_scans_to_take(farm, bridges, dectris, flats):
    await keep(farm, bridges, [new_scan(**flats)])
    bridge, scan = bridges.connect(farm, "dectris", dectris.address, "--center", CENTER, "--scans", 1), new_scan()
    bridge.says("It has no flats" if flats else "frames are saved")
    await asyncio.sleep(1)  # A bridge that counted it would stop now.
    assert "Stopping" not in bridge.log
    send(dectris, messages(scan))
    bridge.exits(4 if flats else 0)
    bridge.name(scan)
    farm.check(scan)


async def test_frames_that_were_saved_while_the_spools_disk_was_full_are_not_called_lost(farm, bridges, monkeypatch):
    await keep(farm, bridges, [scan := new_scan()])
    with monkeypatch.context() as patch:
        fail_to_write_state(patch, errno.ENOSPC)
        assert await run(farm, bridges) == 0
    assert await run(farm, bridges) == 0
    await asyncio.to_thread(farm.check, scan)


async def test_frames_are_spooled_after_the_time_to_drain_although_the_detector_is_still_read(
    farm, bridges, monkeypatch
):
    class Busy(Taker):
        async def listen(self):
            await super().listen()
            self._intake.stop(0)
            while len(bridges.held_files()) < sum(map(len, scan.frames.values())):
                await asyncio.sleep(0.02)

    monkeypatch.setattr(buffer, "SPILL_AFTER_S", 600)
    refuse(monkeypatch)
    scan, options = new_scan(), running.RunOptions(farm.file, bridges.spool, 10**8, bridges.group)
    async with asyncio.timeout(60):
        assert await running.run_bridge(lambda intake: Busy([scan], intake), Choices(recipe={}), options) == 4


async def test_a_scan_whose_lender_is_out_of_reach_holds_up_no_other(farm, bridges, monkeypatch):
    lender, borrower, later = new_scan(), new_scan(), new_scan()
    borrower.frames["flats"], real = borrower.frames["flats"][:0], AsyncClient.frame

    async def frame(client, name, *arguments):
        if name == lender.name and farm.ask("GET", scan_path(later.name)).status_code != 200:
            await asyncio.sleep(0.1)
            raise Problem(503, "unavailable", "The archive is away.")
        return await real(client, name, *arguments)

    monkeypatch.setattr(AsyncClient, "frame", frame)
    async with asyncio.timeout(60):
        assert await run(farm, bridges, [lender, borrower, later], flats_from="previous") == 0
    borrower.frames["flats"] = lender.frames["flats"]
    farm.check(borrower), farm.check(later)


@pytest.mark.parametrize("darks_from", [None, "previous"])
@pytest.mark.parametrize("came", [{}, {0: Frame(1, 0, Shape(9, 9, "uint16"))}], ids=["lost", "of another size"])
async def test_a_scan_whose_own_darks_are_of_no_use_waits_for_others(darks_from, came):
    lead = {"darks": References(1, came, were_taken=not came)}
    (assembly := Assembly("g/s")).begin("1", "", Shape(2, 4, "uint16"), Geometry(angles_deg=(0, 90)), lead)
    with pytest.raises(Problem, match="Give --darks-from"):
        await Choices(recipe={}, flat_value=9, darks_from=darks_from).settings(None, assembly.open, Previous())
