"""`previous` is the scan that was taken before, whatever the order of delivery and whatever became of it."""

import asyncio
import errno

import pytest

from slicefarm.bridges import borrowing, spool
from slicefarm.bridges.assembly import Assembly, Frame, Geometry, References
from slicefarm.bridges.lenders import Lenders
from slicefarm.bridges.pixels import Shape
from slicefarm.client import ScanSettings
from tests.bridges.rig import CENTER, new_scan
from tests.bridges.test_dectris_bridge import messages, projections, send, series
from tests.bridges.test_delivery import refuse, run
from tests.system.farm import scan_path
from tests.waiting import eventually

PREVIOUS = {"flats_from": "previous", "darks_from": "previous"}


def bare_scan(**shape):
    return new_scan(flats=0, darks=0, flat_value=1.0, **shape)


def check(farm, scan, lender):
    scan.frames |= {kind: lender.frames[kind] for kind in ("flats", "darks")}
    scan.settings |= {kind: len(lender.frames[kind]) for kind in ("flats", "darks")} | {"flat_value": None}
    farm.check(scan)


async def run_without_room_for(kept, farm, bridges, scans):
    with pytest.MonkeyPatch.context() as patch:
        refuse(patch, lambda name: name == kept.name)
        assert await run(farm, bridges, scans, **PREVIOUS) == 4


async def test_a_scan_that_is_delivered_late_does_not_become_previous_again(farm, bridges):
    await run_without_room_for(old := new_scan(), farm, bridges, [old, new := new_scan()])
    assert await run(farm, bridges) == 0
    scan = bare_scan()
    assert await run(farm, bridges, [scan], **PREVIOUS) == 0
    await asyncio.to_thread(check, farm, scan, new)


async def test_a_scan_that_waited_does_not_get_the_flats_of_a_later_one(farm, bridges):
    await run_without_room_for(scan := bare_scan(), farm, bridges, [old := new_scan(), scan, new_scan()])
    assert await run(farm, bridges) == 0
    await asyncio.to_thread(check, farm, scan, old)


async def test_a_scan_that_stays_in_the_spool_lends_from_there(farm, bridges):
    await run_without_room_for(kept := new_scan(), farm, bridges, [new_scan(), kept, scan := bare_scan()])
    await asyncio.to_thread(check, farm, scan, kept)
    assert await run(farm, bridges) == 0
    farm.check(kept)


async def test_a_kept_first_scan_gets_the_flats_that_deliver_names(farm, bridges):
    right, scan = new_scan(), bare_scan()
    assert await run(farm, bridges, [right], "other") == 0
    assert await run(farm, bridges, [scan, new_scan()], **PREVIOUS) == 4
    assert await run(farm, bridges, flats_from=right.name, darks_from=right.name) == 0
    await asyncio.to_thread(check, farm, scan, right)


async def test_flats_that_a_full_disk_kept_off_the_record_do_not_give_way_to_older_ones(farm, bridges, monkeypatch):
    def write_file(*_):
        raise OSError(28, "No space left on device")

    assert await run(farm, bridges, [new_scan()], **PREVIOUS) == 0
    with monkeypatch.context() as patch:
        patch.setattr(spool, "write_file", write_file)
        assert await run(farm, bridges, [new_scan()], **PREVIOUS) == 0
    scans = [bare_scan(), new := new_scan(), last := bare_scan()]
    assert await run(farm, bridges, scans, **PREVIOUS) == 4
    await asyncio.to_thread(check, farm, last, new)


def make_read_only(patch):
    def write_state(*_):
        raise OSError(errno.EROFS, "Read-only file system")

    patch.setattr(spool.Spool, "_write_state", write_state)


async def test_flats_that_a_read_only_spool_kept_off_the_record_do_not_give_way_to_older_ones(farm, bridges, caplog):
    right = new_scan()
    assert await run(farm, bridges, [new_scan()], **PREVIOUS) == 0
    with pytest.MonkeyPatch.context() as patch:
        make_read_only(patch)
        assert await run(farm, bridges, [right], **PREVIOUS) == 0
    scans = [*(held := [bare_scan(), bare_scan()]), new := new_scan(), last := bare_scan()]
    assert await run(farm, bridges, scans, **PREVIOUS) == 4
    assert f"{right.name} was taken after" in caplog.text
    await asyncio.to_thread(check, farm, last, new)
    assert await run(farm, bridges) == 4
    assert await run(farm, bridges, flats_from=right.name, darks_from=right.name) == 0
    for scan in held:
        await asyncio.to_thread(check, farm, scan, right)


async def test_a_scan_that_the_spool_does_not_know_is_found_behind_pages_of_later_ones(farm, bridges, monkeypatch):
    monkeypatch.setattr(borrowing, "_PAGE", 1)
    assert await run(farm, bridges, [new_scan()], **PREVIOUS) == 0
    right, held = new_scan(), bare_scan()
    with pytest.MonkeyPatch.context() as patch:
        make_read_only(patch)
        assert await run(farm, bridges, [right], **PREVIOUS) == 0
    assert await run(farm, bridges, [held, new_scan(), new_scan()], **PREVIOUS) == 4
    assert await run(farm, bridges) == 4
    assert await run(farm, bridges, flats_from=right.name, darks_from=right.name) == 0
    await asyncio.to_thread(check, farm, held, right)


def test_only_a_scan_with_the_same_prefix_and_an_unknown_time_in_between_puts_previous_in_doubt():
    assembly, lenders, shape = Assembly("g01/scan"), Lenders(), Shape(2, 4, "uint16")
    for time in "100000", "110000", "120000", "140000":
        assembly.begin(f"20270105-{time}-1", "", shape, Geometry(angles_deg=(0,)), {})
    lender, cancelled, *spooled = assembly.scans
    cancelled.settings = ScanSettings(rows=2, columns=4, angles_deg=(0,), flats=0, darks=0, flat_value=1.0)
    lenders.add(cancelled, True, spooled)
    others = "scan-20270105-090000-1", "scan-20270105-150000-1", "scan-b-20270105-130000-1", "scan-of-bone"
    names = [f"{scan.name}{rerun}" for scan in assembly.scans for rerun in ("", "-sharp")]
    names += [*(f"g01/{name}" for name in others), unknown := "g01/scan-20270105-130000-1"]
    assert lenders.unknown(lender.name, spooled[-1], spooled, names) == [unknown]


async def test_darks_of_another_size_are_passed_over_and_flats_are_not(farm, bridges):
    scans = [
        first := new_scan(),
        wide := new_scan(darks=0, columns=32),
        new_scan(columns=32),
        last := new_scan(darks=0),
    ]
    assert await run(farm, bridges, scans, **PREVIOUS) == 0
    farm.check(wide)
    last.frames["darks"], last.settings["darks"] = first.frames["darks"], 2
    farm.check(last)
    assert await run(farm, bridges, [bare_scan(columns=32)], **PREVIOUS) == 4


@pytest.mark.parametrize("is_cancelled", [False, True], ids=["without closing flats", "cancelled"])
def test_a_scan_that_was_cut_short_lends_the_flats_that_it_has(farm, bridges, dectris, is_cancelled):
    flags = "--order", "darks,flats,projections,flats", "--flats", 2, "--flats-from", "previous", "--center", CENTER
    bridge = bridges.connect(farm, "dectris", dectris.address, *flags, "--silence-s", 1)
    old, cut, retake = new_scan(), new_scan(), new_scan(darks=0)
    send(dectris, messages(old) + series(4, old.frames["flats"], "flat"))
    stream = series(11, cut.frames["flats"], "flat") + projections(cut, 12)
    send(dectris, stream[:-4])
    bridge.name(old, cut)
    eventually(lambda: farm.status(cut)["saved_frames"] == 11)
    if is_cancelled:
        assert farm.ask("POST", f"{scan_path(cut.name)}/cancel").status_code < 300
    send(dectris, stream[-4:])
    bridge.says("were dropped" if is_cancelled else "frames are lost")
    bridge.stops(3)
    bridge = bridges.connect(farm, "dectris", dectris.address, *flags[4:], "--scans", 1)
    send(dectris, projections(retake, 21))
    bridge.exits(0)
    bridge.name(retake)
    retake.frames["flats"] = cut.frames["flats"]
    farm.check(retake)


def test_flats_of_which_no_image_came_do_not_give_way_to_older_ones(farm, bridges, dectris):
    bridge = bridges.connect(farm, "dectris", dectris.address, "--flats-from", "previous", "--center", CENTER)
    old, lost, bare, new, last = (new_scan(darks=0) for _ in range(5))
    start, *_, end = series(3, lost.frames["flats"], "flat")
    send(dectris, series(1, old.frames["flats"], "flat") + projections(old, 2))
    send(dectris, [start, end, *projections(lost, 4), *projections(bare, 5)])
    send(dectris, series(6, new.frames["flats"], "flat") + projections(new, 7) + projections(last, 8))
    eventually(lambda: bridge.log.count("frames are saved") >= 4)
    assert bridge.log.count("has no flats of") == 1
    bridge.stops(3)
    assert len(bridges.held_files()) == len(bare.frames["projections"])


@pytest.mark.parametrize("is_closed", [False, True], ids=["alone", "with closing flats"])
@pytest.mark.parametrize("serial", [None, 1], ids=["not held", "damaged"])
def test_a_scan_that_lost_its_leading_flats_lends_only_its_closing_ones(serial, is_closed):
    assembly, lenders, shape = Assembly(stem="g/s"), Lenders(), Shape(2, 4, "uint16")
    assembly.begin(
        "1", "a test", shape, Geometry(angles_deg=(0.0,)), {"flats": References(1, {0: Frame(serial, 0, shape)})}
    )
    (scan,) = assembly.scans
    if serial:
        scan.leave_out("flats", 0)
    if is_closed:
        assembly.place("flats", assembly.expect("flats", 1), Frame(2, 0, shape))
    later = begin(assembly, "2")
    assert lenders.before(later, "flats", [scan]) == [scan]
    scan.settings = ScanSettings(rows=2, columns=4, angles_deg=(0.0,), flats=1, center=2.0)
    lenders.add(scan, False, [later])
    assert [lender.has_lost_flats for lender in lenders.before(later, "flats", [])] == [not is_closed]


def begin(assembly, label):
    assembly.begin(label, "a test", Shape(2, 4, "uint16"), Geometry(angles_deg=(0.0,)), {})
    return assembly.scans[-1]


def test_a_kept_scan_keeps_its_lender_however_many_go_ahead():
    assembly, lenders = Assembly(stem="g/s"), Lenders()
    first, kept, *later = (begin(assembly, str(label)) for label in range(300))
    for scan in (first, *later):
        scan.settings = ScanSettings(rows=2, columns=4, angles_deg=(0.0,), flats=1, center=2.0)
        lenders.add(scan, False, [kept])
    assert [lender.name for lender in lenders.before(kept, "center", [])] == [first.name]
    assert len(lenders.delivered["g/center"]) == 101


@pytest.mark.parametrize("prefix", ["s", "run20270101"])
def test_the_scans_of_an_old_spool_are_ordered_by_the_times_in_their_names(prefix):
    assembly, lenders = Assembly(stem=f"g/{prefix}"), Lenders()
    early, late = begin(assembly, "20270105-090000-7"), begin(assembly, "20270105-110000-1")
    early.number = late.number = assembly.taken = 0
    lenders.upgrade({"flats": f"g/t{prefix}-20270105-100000-9"}, assembly)
    assert not lenders.before(early, "flats", [])
    assert [lender.name for lender in lenders.before(late, "flats", [])] == [f"g/t{prefix}-20270105-100000-9"]
