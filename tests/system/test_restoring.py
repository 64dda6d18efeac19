"""Nothing that users were told is lost through a restore, whatever senders, workers and clocks do meanwhile."""

import asyncio
import contextlib
from unittest import mock

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace

from checker.history import History
from checker.lab.layout import Layout
from checker.sim import restoring
from checker.sim.rebuilding import back_up, lose_the_ledger
from checker.sim.rig import Rig
from slicefarm.blobs.sidecars import latest_declaration, pack_declaration
from slicefarm.coordinator.upkeep import rebuilder, reviver
from slicefarm.model.acquisitions import successor
from slicefarm.model.changes import MEMBERS_KEY, Changes, Nodes
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.recipe import Rerun
from slicefarm.model.records import Header
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sidecars import Declaration
from tests.simulated import simulated
from tests.system.test_acquisitions import OTHERS, OWN, handed_over, send

SETTINGS = msgspec.convert(
    {"rows": 2, "columns": 16, "center": 7.5, "flats": 1, "darks": 0, "angles_deg": [7.5 * it for it in range(24)]},
    ScanSettings,
)
SERIES = msgspec.convert(
    {"rows": 2, "columns": 16, "center": 7.5, "flats": 1, "darks": 0}
    | {"angle_start_deg": 0, "angle_step_deg": 15, "max_projections": 24, "window": 12},
    ScanSettings,
)


@pytest.mark.long
@simulated(seeds=range(8))
async def test_all_that_was_told_holds_beside_rival_senders_with_few_receipts_and_wrong_clocks():
    await restoring.run()


@contextlib.asynccontextmanager
async def running(**layout):
    async with (rig := Rig(Layout(workers=1, **layout))).running(History()), rig.client() as client:
        yield rig, client


async def begin(client, projections=12, settings=SETTINGS, name="g/a"):
    await client.open(name, settings, "first")
    await client.put_frame(name, "flats", 0, OWN[0] + 1000)
    await asyncio.gather(*(client.put_frame(name, "projections", it, OWN[it]) for it in range(projections)))


async def restore(rig, backup=None):
    lose_the_ledger(rig, backup, has_power=True)
    rig.start()
    await rig.ready()


async def send_unnamed(rig, index):
    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {rig.access.token}"}) as http:
        url = f"{rig.config.stores[0].url}/v1/scans/g/a/projections/{index}"
        async with http.put(url, data=OWN[index].tobytes()) as reply:
            assert reply.status == 201


def drop_receipts(rig):
    for store in rig.role("store"):
        (rig.disks[store.name].root / "receipts").unlink(missing_ok=True)
        (rig.disks[store.name].root / "receipts.old").touch()


@pytest.mark.parametrize("stalls_again", [True, False])
@simulated()
async def test_an_unnamed_frame_after_a_handover_outlasts_its_receipt_or_is_named(stalls_again):
    async with running() as (rig, first), rig.client() as heir:
        await handed_over(rig, first, heir, is_series=False)
        await asyncio.sleep(6)
        for node in () if stalls_again else rig.role("coordinator"):
            rig.kill(node.name)
        await send_unnamed(rig, 12)
        await asyncio.sleep(6 * stalls_again)
        drop_receipts(rig)
        await restore(rig)
        rebuilt = await heir.rebuild()
        assert (await heir.status("g/a")).saved_frames == 13 + stalls_again
        assert bool(rebuilt.lacking) == ("projections/12" in str(rebuilt.left)) == (not stalls_again)
        await send(heir, OWN, range(12, 24))
        assert (await heir.wait("g/a")).state == "complete" and not (await heir.rebuild()).lacking


@simulated()
async def test_a_rebuild_records_no_frame_that_came_after_it_read_the_offers():
    async with running(stall_after_s=300) as (rig, first), rig.client() as heir:
        has_read, may_go_on, bind_again = [], [], reviver.bind_again

        async def slowly(*arguments):
            has_read.append(binding := await bind_again(*arguments))
            while not may_go_on:
                await asyncio.sleep(0.01)
            return binding

        await first.open("g/b", SETTINGS, "first")
        await heir.open("g/b", SETTINGS, "retake")
        await first.put_frame("g/b", "flats", 0, OWN[0])
        with mock.patch.object(reviver, "bind_again", slowly):
            rebuilding = asyncio.create_task(first.rebuild())
            while not has_read:
                await asyncio.sleep(0.01)
            await heir.hand_over("g/b", "first", "heir", 1)
            for index in range(6):
                with pytest.raises(Problem, match="another"):
                    await first.put_frame("g/b", "projections", index, OTHERS[index])
            may_go_on.append(True)
            await rebuilding
        await asyncio.sleep(2)
        assert (await first.status("g/b")).saved_frames == 1


@pytest.mark.parametrize("is_kept", [False, True])
@simulated()
async def test_a_scan_that_is_cancelled_under_a_wrong_clock_keeps_its_frames(is_kept):
    async with running() as (rig, client):
        await begin(client, 4)
        backup = await back_up(rig, 1)
        await send(client, OWN, range(4, 20))
        for member in rig.role("ledger"):
            rig.machines[member.machine].wall_offset_s -= 3600
        await restore(rig, backup)
        if is_kept:
            await client.keep("g/a")
        await client.cancel("g/a")
        await asyncio.sleep(5)
        await client.rebuild()
        assert (await client.status("g/a")).saved_frames == 21


@simulated()
async def test_a_complete_scan_whose_name_is_taken_comes_back_under_another_through_two_losses():
    async with running() as (rig, client):
        await begin(client, 24)
        await client.wait("g/a")
        pixels = await client.slice_file("g/a", 1)
        await restore(rig)
        await begin(client, 3, replace(SETTINGS, center=8))
        ((name, had),) = (await client.rebuild()).renamed.items()
        assert had == "g/a" and await client.slice_file(name, 1) == pixels
        await asyncio.sleep(10)
        await restore(rig)
        assert not (await client.rebuild()).left
        assert await client.slice_file(name, 1) == pixels and (await client.status("g/a")).saved_frames == 4


@simulated()
async def test_a_worker_that_outlives_a_restore_completes_no_scan_without_its_center():
    async with running() as (rig, client):
        rig.pause("worker-0")
        await begin(client, 24, replace(SETTINGS, center=None))
        backup = await back_up(rig, 1)

        returned = []
        with mock.patch(
            "slicefarm.coordinator.core.publishing.Publishing.must_put_off", lambda *_: not returned.append(1)
        ):
            rig.resume("worker-0")
            while not returned:
                await asyncio.sleep(0.1)
            with mock.patch.object(rig, "joined", [it for it in rig.joined if it.role != "worker"]):
                lose_the_ledger(rig, backup, has_power=True)
        rig.start()
        await client.rebuild()
        status = await client.wait("g/a")
        assert status.state == "complete" and status.center is not None


def test_a_declaration_with_an_end_outranks_the_one_that_an_audit_wrote_for_a_handover():
    bound = Declaration("g/a", Header("ab", "stalled", 0, "engine"), SETTINGS, acquisition="first")
    handed = replace(bound, acquisition=successor("first", "heir"))
    (first,) = pack_declaration(bound).blobs
    (second,), (ended,) = pack_declaration(handed, first).blobs, pack_declaration(replace(handed, end=24)).blobs
    assert latest_declaration({first: ["s0"], second: ["s0", "s1"], ended: ["s0"]}) == ended


@pytest.mark.parametrize("ending", ["delete", "cancel"])
@simulated()
async def test_an_ending_is_confirmed_only_once_a_store_knows_of_it(ending):
    async with running() as (rig, client), rig.client(patience_s=10) as impatient:
        await begin(client)
        rig.held_down.update(stores := [it.name for it in rig.role("store")])
        for store in stores:
            rig.kill(store)
        with pytest.raises(Problem) as refusal:
            await getattr(impatient, ending)("g/a")
        assert refusal.value.status == 503
        rig.start(stores[0])
        await getattr(client, ending)("g/a")
        await restore(rig)
        await client.rebuild()
        assert [it.state for it in await listed(client)] == ["cancelled"] * (ending == "cancel")


async def listed(client):
    return (await client.scans()).scans


@simulated()
async def test_empty_stalled_and_complete_scans_come_back_in_their_order():
    async with running() as (rig, client):
        await client.open("g/empty", SETTINGS)
        for number, projections in enumerate([3, 24, 3, 24]):
            await begin(client, projections, name=f"g/{number}")
        await client.wait("g/3")
        await client.open("g/last", SETTINGS)
        before = [(it.name, it.accepted_at) for it in await listed(client)]
        await restore(rig)
        assert not (await client.rebuild()).left
        assert [(it.name, it.accepted_at) for it in await listed(client)] == before


@pytest.mark.parametrize("is_series", [False, True])
@simulated()
async def test_a_rerun_that_had_not_ended_comes_back_and_goes_on(is_series):
    async with running() as (rig, client):
        await begin(client, *((12, SERIES) if is_series else (24, SETTINGS)))
        if not is_series:
            await client.wait("g/a")
            rig.pause("worker-0")
        await client.rerun("g/a", "again", Rerun(center=8))
        pixels = await client.slice_file("g/again/volumes/0", 1, 30) if is_series else None
        await restore(rig)
        assert not (await client.rebuild()).left
        with pytest.raises(Problem, match="other settings"):
            await client.rerun("g/a", "again", Rerun(center=9))
        if is_series:
            assert await client.slice_file("g/again/volumes/0", 1, 30) == pixels
            await send(client, OWN, range(12, 24))
        status = await client.wait("g/again")
        assert (status.state, status.center, status.rerun_of) == ("complete", 8, "g/a")


@simulated()
async def test_a_stalled_scan_that_is_deleted_under_a_new_leader_counts_as_used():
    async with running() as (rig, client):
        for group in "ab":
            await begin(client, name=f"{group}/rock")
        await asyncio.sleep(6)
        await client.delete("a/rock")
        for node in rig.role("coordinator"):
            rig.kill(node.name)
        await client.delete("b/rock")
        used = (await client.usage()).groups
        assert used["a"].written_bytes == used["b"].written_bytes > 0


@simulated()
async def test_a_store_that_has_moved_back_since_the_backup_is_found():
    async with running() as (rig, client):
        await begin(client)
        home = rig.config.stores[0]
        backup = await back_up(rig, 1)
        away = Changes().replacing([home], Nodes.of([replace(home, port=home.port + 100)]))
        backup.values[MEMBERS_KEY] = msgspec.msgpack.encode(away)
        lose_the_ledger(rig, backup, has_power=True)
        rig.start()
        assert (await client.rebuild()).rejoined == [home.name]
        await rig.ready()


@simulated()
async def test_slices_that_were_archived_since_the_backup_are_not_called_lost():
    async with running() as (rig, client):
        await begin(client, 14, SERIES)
        await client.slice_file("g/a/volumes/0", 1, 30)
        backup = await back_up(rig, 2)
        await send(client, OWN, range(14, 24))
        await client.wait("g/a")
        await client.archive("g/a")
        await asyncio.sleep(15)
        await restore(rig, backup)
        for _ in range(100):
            await asyncio.sleep(0.1)
            assert not (await client.status("g/a")).lost


@pytest.mark.parametrize("fate", ["archive", "delete"])
@simulated()
async def test_a_name_that_was_used_again_before_a_rebuild_stays_with_the_later_scan(fate):
    async with running() as (rig, client):
        await begin(client, 24)
        await client.wait("g/a")
        await getattr(client, fate)("g/a")
        await asyncio.sleep(8)
        await restore(rig)
        await begin(client, 3)
        await client.rebuild()
        await restore(rig)
        assert not (await client.rebuild()).renamed
        assert (await client.status("g/a")).saved_frames == 4


@simulated()
async def test_an_incomplete_rerun_waits_for_the_archive_and_comes_back_with_its_own_length():
    async with running() as (rig, client):
        await begin(client, 13, SERIES)
        await asyncio.sleep(6)
        rig.pause("worker-0")
        await client.rerun("g/a", "again", Rerun(incomplete=True))
        await send(client, OWN, range(13, 24))
        await restore(rig)
        with mock.patch.object(rebuilder._Rebuilder, "_list_archive", side_effect=unavailable("It is away.")):
            assert len((await client.rebuild()).lacking) == 2
        assert not (await client.rebuild()).lacking
        assert (await client.wait("g/again")).volumes == 1
