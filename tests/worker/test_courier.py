import asyncio
from types import SimpleNamespace

import pytest

from slicefarm.blobs.parts import Split
from slicefarm.model.errors import unavailable
from slicefarm.model.messages.work import Task
from slicefarm.model.messages.workers import WINDOW_S, Placing, Windows
from slicefarm.worker.courier import Courier
from slicefarm.worker.job import Job
from slicefarm.worker.known_scan import KnownScan
from slicefarm.worker.pieces import Finished
from tests.coordinator.stage import settings

PAIR, SECTORS = ("a", "b"), [bytes([number]) * 1000 for number in range(10)]


class Rig:
    def __init__(self, rows=1):
        self.sectors, self.answers = SECTORS[:7], asyncio.Queue()
        self.job = Job(Task("id", 0, rows), KnownScan("id", settings(rows, 1024, 200)), 64)
        self.job.scan.windows = Windows(early=1e5)
        pairs = SimpleNamespace(put=self._put, choose=lambda *_, keeping: PAIR, is_down=lambda _: False)
        pairs.have_a_choice = True
        self.courier = Courier(pairs, lambda *_: self.sectors)

    async def _put(self, _, parts, pair):
        if not await self.answers.get():
            raise unavailable("No answer.")
        return [pair] * len(parts)

    def next_parcel(self, now_s=0, spare_bytes=0):
        return self.courier.next_parcel([self.job], now_s, lambda _: spare_bytes)

    async def save(self):
        self.answers.put_nowait(True)
        await self.courier.deliver(self.next_parcel())

    def pieces_of_last_part(self, chunks=SECTORS):
        last = self.courier.last_part(self.job, 0, Finished(chunks, "0" * 32, None), link_keeps_up=False)
        return last and len(Split.of(last[0].name, last[0].blob).pieces)


def test_a_sector_is_spread_over_a_quick_link_until_the_scan_ends():
    rig = Rig(rows=512)
    rig.job.scan.windows = Windows(early=1e10)
    assert [bool(rig.next_parcel(now_s)) for now_s in (0, 0.01, 0.1)] == [True, False, True]
    rig.job.scan.frames |= dict.fromkeys(range(rig.job.settings.frames))
    assert all(rig.next_parcel(now_s) for now_s in (1, 1.01, 1.02))


def test_parcels_set_out_at_the_windows_rate_until_two_windows_are_under_way():
    rig = Rig(rows=64)
    assert rig.next_parcel(0) and not rig.next_parcel(WINDOW_S / 4)
    assert [bool(rig.next_parcel(now_s)) for now_s in range(1, 8)] == [True] * 5 + [False] * 2


def test_a_brief_volume_sends_no_early_parts_but_whole_sectors_in_batches():
    job = (rig := Rig(rows=16)).job
    job.scan.placing, job.scan.settings = Placing("id", 0, "id", 0), settings(16, 1024, 200, fps=1000)
    assert not rig.next_parcel() and not rig.courier.unsaved_bytes([job])
    assert rig.courier.last_part(job, 0, Finished(SECTORS, "0" * 32, None), link_keeps_up=True)[1] == ()
    job.position = job.scan.settings.frames
    assert job.fill_batch(7) == [7, 6, 5, 4]


async def test_the_leader_is_told_how_much_is_finished_and_not_saved():
    await (rig := Rig()).save()
    rig.sectors = SECTORS[:9]
    assert rig.courier.unsaved_bytes([rig.job]) == {"id": 2000}


async def test_sectors_go_on_in_what_the_last_parts_leave_of_their_window():
    await (rig := Rig()).save()
    rig.sectors, rig.job.scan.windows = SECTORS[:9], Windows()
    assert not rig.next_parcel() and rig.next_parcel(spare_bytes=1e5)


@pytest.mark.parametrize(("is_awaited", "pieces"), [(False, [1, 3, None]), (True, [3, None, None])])
async def test_a_last_part_counts_on_one_under_way_then_on_those_that_landed_and_then_on_none(is_awaited, pieces):
    await (rig := Rig()).save()
    rig.sectors, rig.job.scan.awaited = SECTORS[:9], {0} if is_awaited else set()
    delivery = asyncio.create_task(rig.courier.deliver(rig.next_parcel()))
    await asyncio.sleep(0)
    first = rig.pieces_of_last_part()
    rig.answers.put_nowait(False)
    await delivery
    assert [first, rig.pieces_of_last_part(), rig.pieces_of_last_part()] == pieces


@pytest.mark.parametrize(("chunks", "pieces"), [(SECTORS, 3), (SECTORS[::-1], None)])
async def test_sums_that_began_again_use_the_saved_parts_only_if_they_gave_the_same(chunks, pieces):
    await (rig := Rig()).save()
    rig.job.has_begun_again = True
    assert rig.pieces_of_last_part(chunks) == pieces


@pytest.mark.parametrize(("pixel_bytes", "pieces"), [(0, 3), (3001, 3), (2999, None)])
async def test_a_slice_goes_as_pixels_if_those_of_the_last_one_were_fewer_bytes_than_its_last_part(pixel_bytes, pieces):
    await (rig := Rig()).save()
    rig.job.pixel_bytes = pixel_bytes
    assert rig.pieces_of_last_part() == pieces


@pytest.mark.parametrize(("window_bytes", "are_sent"), [(7000, True), (5000, False)])
def test_sectors_spare_the_packing_only_if_their_further_bytes_fit_the_window(window_bytes, are_sent):
    (rig := Rig()).next_parcel()
    rig.job.pixel_bytes, rig.job.scan.windows = 4000, Windows(returning=window_bytes)
    assert bool(rig.courier.last_part(rig.job, 0, Finished(SECTORS, "0" * 32, None), link_keeps_up=True)) == are_sent


async def test_a_link_that_cannot_keep_up_with_all_rows_keeps_up_with_some():
    rig = Rig(rows=2)
    rig.job.scan.windows, rig.sectors = Windows(early=1000), SECTORS[:1]
    await rig.save()
    await rig.save()
    rig.sectors = SECTORS
    for _ in range(4):
        await rig.save()
    assert {part.row: part.sectors for part in rig.courier.saved_parts()} == {0: 5, 1: 1}


def test_unsent_rows_are_taken_to_be_like_those_that_have_gone():
    job = Rig(rows=4).job
    job.cut_rows, job.pixel_bytes, job.last_part_bytes = {0}, 700, 300
    assert job.unsent_bytes(range(4)) == 300 + 3 * 700
