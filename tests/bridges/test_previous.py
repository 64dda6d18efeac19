"""`previous` is the scan that was taken before, whatever the order of delivery and whatever became of it."""

import asyncio
import errno

import pytest

from slicefarm.bridges.assembly import Assembly, Frame, Geometry, References
from slicefarm.bridges.lenders import Lenders, may_be_stale
from slicefarm.bridges.pixels import Shape
from slicefarm.client import AsyncClient, Problem, ScanSettings
from tests.bridges.rig import CENTER, new_scan
from tests.bridges.test_dectris_bridge import messages, projections, send, series
from tests.bridges.test_delivery import fail_to_write_state, refuse, run
from tests.system.farm import scan_path
from tests.waiting import eventually

PREVIOUS = {"flats_from": "previous", "darks_from": "previous"}


def bare_scan(**shape):
    return new_scan(flats=0, darks=0, flat_value=1.0, **shape)


def check(farm, scan, lender, kinds=("flats", "darks")):
    scan.frames |= {kind: lender.frames[kind] for kind in kinds}
    scan.settings |= {kind: len(lender.frames[kind]) for kind in kinds} | {"flat_value": None}
    farm.check(scan)


async def run_without_room_for(kept, farm, bridges, scans):
    with pytest.MonkeyPatch.context() as patch:
        refuse(patch, lambda name: name == kept.name)
        assert await run(farm, bridges, scans, **PREVIOUS) == 4


async def test_a_scan_that_is_delivered_late_does_not_become_previous_again(farm, bridges, monkeypatch):
    old, new, scan, asked = new_scan(), new_scan(), bare_scan(), set()
    refuse(monkeypatch, lambda name: asked.add(name) or new.name not in asked)
    assert await run(farm, bridges, [old, new, lambda: None, scan], **PREVIOUS) == 0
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


@pytest.mark.parametrize("missed", ["nothing", "a scan on the cluster", "one on a full disk", "a scan that is nowhere"])
@pytest.mark.parametrize("lacking", [["flats"], ["darks"], ["flats", "darks"]], ids="+".join)
async def test_no_flats_or_darks_are_lent_across_a_restart(farm, bridges, caplog, missed, lacking):
    def without():
        return new_scan(**dict.fromkeys(lacking, 0), flat_value=1.0 if "flats" in lacking else None)

    old = new_scan()
    assert await run(farm, bridges, [old], **PREVIOUS) == 0
    if missed != "nothing":
        with pytest.MonkeyPatch.context() as patch:
            fail_to_write_state(patch, errno.ENOSPC if "full" in missed else errno.EROFS)
            refuse(patch, lambda _: missed == "a scan that is nowhere")
            await run(farm, bridges, [new_scan()], **PREVIOUS)
    scans = [*(held := [without(), without()]), new := new_scan(), last := without()]
    assert await run(farm, bridges, scans, **PREVIOUS) == 4
    assert f"Give --{lacking[0]}-from {old.name} if they still hold" in caplog.text
    await asyncio.to_thread(check, farm, last, new, lacking)
    assert await run(farm, bridges) == await run(farm, bridges, **PREVIOUS) == 4
    assert await run(farm, bridges, flats_from=old.name, darks_from=old.name) == 0
    for scan in held:
        await asyncio.to_thread(check, farm, scan, old, lacking)


async def test_the_centre_is_searched_for_after_a_restart(farm, bridges):
    assert await run(farm, bridges, [new_scan()]) == 0
    scan = new_scan()
    assert await run(farm, bridges, [scan], center=None, center_from="previous") == 0
    await asyncio.to_thread(farm.wait, scan)
    assert farm.status(scan)["center"] != CENTER


async def test_a_detector_that_takes_no_darks_needs_none_after_a_restart(farm, bridges):
    for scan in new_scan(darks=0), new_scan(darks=0):
        assert await run(farm, bridges, [scan], **PREVIOUS) == 0
        await asyncio.to_thread(farm.check, scan)


async def test_darks_of_another_size_are_passed_over_and_flats_are_not(farm, bridges):
    scans = [
        first := new_scan(),
        wide := new_scan(darks=0, columns=32),
        later := new_scan(columns=32),
        last := new_scan(darks=0),
    ]
    assert await run(farm, bridges, scans, **PREVIOUS) == 4
    assert await run(farm, bridges, darks_from=later.name) == 0
    await asyncio.to_thread(check, farm, wide, later, ["darks"])
    last.frames["darks"], last.settings["darks"] = first.frames["darks"], 2
    farm.check(last)
    assert await run(farm, bridges, [bare_scan(columns=32)], **PREVIOUS) == 4


@pytest.mark.parametrize("is_cancelled", [False, True], ids=["aborted", "cancelled"])
def test_a_scan_that_was_cut_short_lends_its_flats(farm, bridges, dectris, is_cancelled):
    bridge = bridges.connect(farm, "dectris", dectris.address, "--flats-from", "previous", "--center", CENTER)
    old, cut, retake = new_scan(), new_scan(), new_scan(darks=0)
    stream = series(4, cut.frames["flats"], "flat") + projections(cut, 5)
    send(dectris, messages(old) + stream[:-4])
    bridge.name(old, cut)
    eventually(lambda: farm.status(cut)["saved_frames"] == 11)
    if is_cancelled:
        assert farm.ask("POST", f"{scan_path(cut.name)}/cancel").status_code < 300
    send(dectris, stream[-4:] if is_cancelled else stream[-1:])
    bridge.says("were dropped" if is_cancelled else "frames are lost")
    send(dectris, projections(retake, 6))
    bridge.name(old, cut, retake)
    retake.frames["flats"] = cut.frames["flats"]
    farm.check(retake)
    bridge.stops(3)


async def test_a_scan_that_lacks_its_closing_flats_lends_those_that_it_has(farm, bridges, monkeypatch):
    real = Assembly.begin

    def begin_and_expect_more(assembly, *arguments):
        real(assembly, *arguments)
        assembly.expect("flats", 2 if assembly.taken == 2 else 0)

    monkeypatch.setattr(Assembly, "begin", begin_and_expect_more)
    cut, scan = new_scan(), bare_scan()
    assert await run(farm, bridges, [new_scan(), cut, scan], **PREVIOUS) == 3
    await asyncio.to_thread(check, farm, scan, cut)


def test_flats_of_which_no_image_came_do_not_give_way_to_older_ones(farm, bridges, dectris):
    bridge = bridges.connect(farm, "dectris", dectris.address, "--flats-from", "previous", "--center", CENTER)
    old, lost, bare, new, last = (new_scan(darks=0) for _ in range(5))
    start, *_, end = series(3, lost.frames["flats"], "flat")
    send(dectris, series(1, old.frames["flats"], "flat") + projections(old, 2))
    send(dectris, [start, end, *projections(lost, 4), *projections(bare, 5)])
    send(dectris, series(6, new.frames["flats"], "flat") + projections(new, 7) + projections(last, 8))
    bridge.says("frames are saved", 3)
    bridge.says("Give --flats-from", 2)
    bridge.stops(3)
    assert len(bridges.held_files()) == len(lost.frames["projections"]) + len(bare.frames["projections"])


@pytest.mark.parametrize("kind", ["flats", "darks"])
async def test_flats_or_darks_that_all_came_damaged_do_not_give_way_to_older_ones(farm, bridges, kind):
    damaged = new_scan()
    damaged.frames[kind] = damaged.frames[kind][:, 1:]
    assert await run(farm, bridges, [new_scan(), damaged, bare_scan()], **PREVIOUS) == 3
    assert len(farm.get(f"/v1/scans/{bridges.group}").json()["scans"]) == 1


@pytest.mark.parametrize("is_closed", [False, True], ids=["alone", "with closing ones"])
@pytest.mark.parametrize("serial", [None, 1], ids=["not held", "damaged"])
@pytest.mark.parametrize("kind", ["flats", "darks"])
def test_a_scan_that_lost_its_leading_flats_or_darks_lends_only_its_closing_ones(kind, serial, is_closed):
    assembly, lenders, shape = Assembly(stem="g/s"), Lenders(), Shape(2, 4, "uint16")
    lead = {kind: References(1, {0: Frame(serial, 0, shape)})}
    assembly.begin("1", "a test", shape, Geometry(angles_deg=(0.0,)), lead)
    (scan,) = assembly.scans
    if serial:
        scan.leave_out(kind, 0)
    if is_closed:
        assembly.place(kind, assembly.expect(kind, 1), Frame(2, 0, shape))
    later = begin(assembly, "2")
    assert lenders.before(later, kind, [scan]) == [scan]
    scan.settings = ScanSettings(rows=2, columns=4, angles_deg=(0.0,), flats=1, center=2.0)
    lenders.add(scan, False, [later])
    assert [lender.has_lost(kind) for lender in lenders.before(later, kind, [])] == [not is_closed]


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


def test_only_scans_from_before_the_bridge_lost_track_may_be_stale():
    assembly = Assembly(stem="g/s")
    first, second = begin(assembly, "1"), begin(assembly, "2")
    assembly.lose_track()
    third, fourth = begin(assembly, "3"), begin(assembly, "4")
    pairs = (first, second), (second, third), (second, fourth), (third, fourth)
    assert [may_be_stale(*pair) for pair in pairs] == [False, True, True, False]


@pytest.mark.parametrize("key", ["darks", "g/darks"])
def test_the_lender_that_an_old_spool_knows_is_named_but_not_used(key):
    scan, lenders = begin(Assembly(stem="g/s"), "1"), Lenders()
    scan.number, scan.unseen_after = 0, None
    lenders.upgrade({key: "g/old"})
    (lender,) = lenders.before(scan, "darks", [])
    assert lender.name == "g/old" and may_be_stale(lender, scan)


def test_scans_in_an_old_spool_know_of_the_darks_before_them_although_they_have_one_number():
    assembly, lenders = Assembly(stem="g/s"), Lenders()
    first = begin(assembly, "1")
    assembly.place("darks", assembly.expect("darks", 1), Frame(1, 0, first.shape))
    second = begin(assembly, "2")
    first.number = second.number = 0
    assert [lenders.before(scan, "darks", [first, second]) for scan in (first, second)] == [[], [first]]
    first.settings = ScanSettings(rows=2, columns=4, angles_deg=(0.0,), flats=1, center=2.0)
    lenders.add(first, False, [second])
    assert [lender.name for lender in lenders.before(second, "darks", [second])] == [first.name]


@pytest.mark.parametrize("call", ["recipe", "frame"])
@pytest.mark.parametrize(
    "problem", [Problem(502, "unverified", "Expired."), Problem(401, "unauthorized", "Old.")], ids=str
)
async def test_only_an_answer_about_a_lender_passes_it_over(farm, bridges, call, problem):
    async def fail(*_):
        raise problem

    lender, scan = new_scan(), new_scan(darks=0)
    with pytest.MonkeyPatch.context() as patch:
        taken = [lender, lambda: patch.setattr(AsyncClient, call, fail), scan]
        assert await run(farm, bridges, taken, darks_from="previous") == 4
    assert await run(farm, bridges) == 0
    scan.frames["darks"], scan.settings["darks"] = lender.frames["darks"], len(lender.frames["darks"])
    await asyncio.to_thread(farm.check, scan)
