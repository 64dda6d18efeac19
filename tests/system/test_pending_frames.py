"""Workers compute frames that have no records yet, and nothing that follows from a frame that loses is published."""

import asyncio
import contextlib

import aiohttp
import numpy as np
import pytest
from msgspec.structs import replace

from checker.lab.layout import Layout
from checker.sim.kernel import kernel
from checker.sim.network import Fault, network
from checker.sim.system import replace as take_out
from slicefarm import engine
from slicefarm.coordinator.core.publishing import Publishing
from slicefarm.coordinator.core.scan_records import ScanRecords
from slicefarm.model.acquisitions import prefix_of
from slicefarm.model.measured import ANGLES_HEADER
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.model.sectors import LEAST_ANGLES, LEAST_COLUMNS, with_found_center
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
from slicefarm.worker.known_scan import KnownScan
from tests.simulated import simulated, started

NAME, OWN = "g/contested", "own"
LEDGERS = ["ledger-0", "ledger-1", "ledger-2"]


class Contest:
    """A scan that lacks its last projection. Store-0 takes that, but is slow to record it."""

    def __init__(self, cluster, client, is_wide=False, **fields):
        shape = (2, LEAST_COLUMNS, LEAST_ANGLES) if is_wide else (4, 64, 32)
        self.cluster, self.client = cluster, client
        self.settings = replace(synthetic_settings(*shape, flats=2, darks=1, fps=40), **fields)
        source, rows = SyntheticScan(synthetic_settings(*shape, flats=2, darks=1)), range(shape[0])
        self.frames = {kind: source.read_band(kind, range(self.settings.count(kind)), rows) for kind in FRAME_KINDS}
        self.last = self.settings.angles - 1

    def angle(self, index):
        return self.settings.angles_deg[index] if self.settings.measured_angles else None

    async def send_the_others(self, name=NAME):
        await self.client.open(name, self.settings, OWN)
        for kind in FRAME_KINDS:
            for index, pixels in enumerate(self.frames[kind][: self.last if kind == "projections" else None]):
                await self.client.put_frame(name, kind, index, pixels, self.angle(index) if kind[0] == "p" else None)
        await asyncio.sleep(0.5)

    async def put_last(self, store, pixels=None, angle_deg=None, acquisition=OWN, index=None):
        """Returns the status."""
        pixels = self.frames["projections"][-1] if pixels is None else pixels
        node, angle_deg = self.cluster.addressed[store], angle_deg or self.angle(self.last)
        url = f"http://{node.host}:{node.port}{prefix_of(acquisition)}/v1/scans/{NAME}/projections/{index or self.last}"
        headers = {"Authorization": f"Bearer {self.cluster.access.token}"}
        headers |= {ANGLES_HEADER: str(angle_deg)} if angle_deg else {}
        async with aiohttp.ClientSession() as session, session.put(url, data=pixels.tobytes(), headers=headers) as it:
            return it.status

    def hold_up_records(self):
        return network.add(Fault(sources=["store-0"], targets=LEDGERS, is_cut=True))

    async def returned_bytes(self):
        return sum(worker.returned_bytes for worker in (await self.client.cluster()).workers)

    async def report_of_a_twin(self):
        await self.send_the_others(twin := "g/twin")
        await self.client.put_frame(twin, "projections", self.last, self.frames["projections"][-1], self.angle(-1))
        await self.client.wait(twin)
        return (await self.client.recipe(twin)).report

    async def check(self):
        def read_band(kind, numbers, rows):
            return np.ascontiguousarray(self.frames[kind][list(numbers), rows.start : rows.stop])

        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.client.wait(NAME), 30)
        status, cluster = await self.client.status(NAME), await self.client.cluster()
        assert not cluster.counters["mismatched_results"], "A worker is blamed."
        assert "wrong_result" not in {alarm.code for alarm in cluster.health.alarms}
        assert status.state == "complete", status
        settings = replace(self.settings, measured_angles=False)
        if settings.center is None:
            settings = with_found_center(settings, engine.find_centers(settings, read_band, None).center)
        assert status.center == settings.center, "It has a wrong centre."
        reference = np.stack(list(engine.reconstruct(settings, read_band, engine.Threads(1))))
        assert np.array_equal(await self.client.volume(NAME), reference), "It has wrong slices."


def rival_of(contest, kind):
    """The other pixels move the centre too."""
    moved = np.roll(contest.frames["projections"][-1], 6, axis=1)
    return {
        "pixels": {"pixels": moved},
        "angle": {"angle_deg": contest.settings.angles_deg[-1] - 0.5},
        "acquisition": {"pixels": moved, "acquisition": "retake"},
    }[kind]


@pytest.mark.parametrize("fields", [{}, {"center": None}, {"center": None, "is_wide": True}])
@simulated()
async def test_slices_are_stored_before_the_last_record_and_published_only_after_it(fields):
    cluster = await started(Layout(workers=2))
    async with cluster.client() as client:
        await (contest := Contest(cluster, client, **fields)).send_the_others()
        fault, before = contest.hold_up_records(), await contest.returned_bytes()
        putting = asyncio.create_task(contest.put_last("store-0"))
        await asyncio.sleep(1.2)
        status, returned = await client.status(NAME), await contest.returned_bytes()
        assert returned > before
        assert (status.saved_frames, status.final_slices, status.center) == (
            contest.settings.frames - 1,
            0,
            contest.settings.center,
        )
        network.remove(fault)
        await contest.put_last("store-1")
        await contest.check()
        await putting
        await asyncio.sleep(1)
        assert await contest.returned_bytes() == returned


@pytest.mark.parametrize("loses", [False, True])
@simulated(seeds=range(2))
async def test_a_slow_series_has_its_volumes_last_frames_pending(loses):
    async def put(indexes):
        for index in indexes:
            await client.put_frame(NAME, "projections", index, contest.frames["projections"][index % 32])

    cluster = await started(Layout(workers=2))
    async with cluster.client() as client:
        contest = Contest(cluster, client)
        series = {"angle_start_deg": 0.0, "angle_step_deg": 180 / 32, "window": 32, "max_projections": 64}
        settings = replace(contest.settings, angles_deg=(), fps=8, **series)
        await client.open(NAME, settings, OWN)
        for kind in "flats", "darks":
            for index, pixels in enumerate(contest.frames[kind]):
                await client.put_frame(NAME, kind, index, pixels)
        await put(range(63))
        await asyncio.sleep(1)
        fault, before = contest.hold_up_records(), await contest.returned_bytes()
        putting = asyncio.create_task(
            contest.put_last("store-0", index=63, **rival_of(contest, "pixels") if loses else {})
        )
        await asyncio.sleep(1.2)
        assert await contest.returned_bytes() > before
        assert (await client.status(second := f"{NAME}/volumes/1")).final_slices == 0
        assert await contest.put_last("store-1", index=63) == 201

        def read_band(kind, numbers, rows):
            return np.ascontiguousarray(contest.frames[kind][list(numbers), rows.start : rows.stop])

        reference = np.stack(list(engine.reconstruct(settings.volume(1), read_band, engine.Threads(1))))
        assert np.array_equal(await client.volume(second, wait_s=30), reference)
        assert not (await client.cluster()).counters["mismatched_results"]
        network.remove(fault)
        await asyncio.gather(putting, return_exceptions=True)


async def contested(rival, harm, **fields):
    cluster = await started(Layout(workers=2), link_mb_s=1.0 if fields.get("is_wide") else None)
    async with cluster.client() as client:
        contest = Contest(cluster, client, measured_angles=rival == "angle", **fields)
        leader = (await client.cluster()).leader
        await contest.send_the_others()
        fault = contest.hold_up_records()
        losing = asyncio.create_task(contest.put_last("store-0", **rival_of(contest, rival)))
        await asyncio.sleep(kernel.chance("head start").choice([0.02, 0.1, 1.5]) if harm else 1.5)
        if harm:
            action, name = harm.split()
            getattr(cluster, action)(name.replace("leader", leader))
        assert await contest.put_last("store-1") == 201
        await asyncio.sleep(1)
        if harm and action == "pause":
            cluster.resume(name.replace("leader", leader))
        await contest.check()
        network.remove(fault)
        assert harm or (await client.recipe(NAME)).report == await contest.report_of_a_twin()
        assert not {200, 201}.intersection(await asyncio.gather(losing, return_exceptions=True))


@pytest.mark.parametrize("harm", ["", "kill leader", "pause leader", "kill store-0", "pause store-0", "pause worker-0"])
@pytest.mark.parametrize("rival", ["pixels", "angle", "acquisition"])
@simulated(seeds=range(2))
async def test_no_slice_or_centre_of_a_frame_that_loses_is_published(rival, harm):
    await contested(rival, harm, **{"center": None} if kernel.seed else {})


@pytest.mark.parametrize("harm", ["", "kill worker-0"])
@simulated()
async def test_nor_are_the_sectors_of_one(harm):
    await contested("pixels", harm, is_wide=True, center=None)


@pytest.mark.parametrize(("guard", "harm"), [("again", "wrong slices"), ("wait", "blamed"), ("name", "wrong centre")])
@simulated()
async def test_each_guard_is_needed(guard, harm):
    if guard == "again":
        take_out(KnownScan, is_overturned_by=lambda *_: False)
    elif guard == "wait":
        take_out(KnownScan, is_sure=property(lambda scan: len(scan.frames) == scan.settings.frames))
    else:
        take_out(ScanRecords, has_frames=lambda *_: True)
    with pytest.raises(AssertionError, match=harm):
        await contested("pixels", "", **{"center": None} if guard == "name" else {})


@simulated()
async def test_no_check_or_heft_reaches_the_leader_while_frames_are_pending():
    told = []
    take_out(Publishing, row_checked=lambda _, scan_id, check: told.append(check))
    cluster = await started(Layout(workers=2))
    async with cluster.client() as client:
        (contest := Contest(cluster, client)).last = 8
        await contest.send_the_others()
        await asyncio.sleep(0.7)
        told.clear()
        contest.hold_up_records()
        rest = list(enumerate(contest.frames["projections"]))[contest.last :]
        putting = [asyncio.create_task(contest.put_last("store-0", pixels, index=index)) for index, pixels in rest]
        await asyncio.sleep(1.5)
        assert await contest.returned_bytes()
        assert not told
        for task in putting:
            task.cancel()


@simulated()
async def test_a_volumes_frame_is_no_longer_pending_once_it_is_saved():
    """Or workers would ask only the store that it came to, and their errors would be ignored."""
    told, take_news = [], KnownScan.take_news
    take_out(KnownScan, take_news=lambda scan, news: told.append(len(news.pending)) or take_news(scan, news))
    cluster = await started(Layout(workers=1))
    async with cluster.client() as client:
        contest = Contest(cluster, client)
        series = {"angle_start_deg": 0.0, "angle_step_deg": 180 / 32, "window": 32, "max_projections": 64}
        await client.open(NAME, replace(contest.settings, angles_deg=(), fps=8, **series), OWN)
        for kind in FRAME_KINDS:
            for index, pixels in enumerate(contest.frames[kind][: 30 if kind == "projections" else None]):
                await client.put_frame(NAME, kind, index, pixels)
        await asyncio.sleep(1)
        fault, putting = contest.hold_up_records(), asyncio.create_task(contest.put_last("store-0"))
        await asyncio.sleep(0.7)
        assert told[-1] == 1
        network.remove(fault)
        assert await putting == 201
        await asyncio.sleep(1)
        assert told[-1] == 0
