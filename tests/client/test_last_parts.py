"""A reader that has followed a scan gets many slices' last parts in one answer. The stores are bare disks."""

import contextlib
from types import SimpleNamespace

import pytest

from slicefarm.blobs.batches import LABEL_HEADER
from slicefarm.blobs.format import DamagedError
from slicefarm.blobs.parts import BASE_HEADER, REST, joined
from slicefarm.blobs.protocol import Link
from slicefarm.blobs.slices import pack_sectors
from slicefarm.client.packed import Fetcher
from slicefarm.client.volumes import SliceReader
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.serving.contents import Copy

SCAN, ROWS, SLICE_BYTES = "ab", range(20), 16 << 20


class Stores:
    """One has the even rows, and one the odd."""

    def __init__(self, folder, last_bytes=100):
        self.disks = [Disk(folder / name, lambda _: None, lambda _: None) for name in ("even", "odd")]
        self.early, self.last, self.whole, self.requests = {}, {}, {}, 0
        for row in ROWS:
            early = self.early[row] = pack_sectors(f"layers/{row}", [b"a" * 999, b"b" * row], 2048, "")
            last = self.last[row] = pack_sectors(f"layers/{row}", [b"c", bytes(last_bytes)], 2048, early.digest)
            self.whole[row] = joined([(it.name, it.blob) for it in (early, last)], "slices")
            self.disks[row % 2].write(SCAN, dict([self.whole[row]]))

    async def ask(self, path, headers, size_bytes):
        self.requests += 1
        disk, name = self.disks[(row := int(path.rpartition("/")[2])) % 2], self.whole[row][0]
        with disk.opened(SCAN, name) as read_at:
            copy = Copy(Link(SCAN, name, [], {}, packed_with=[]), disk, read_at)
            content = copy.packed(headers.get(BASE_HEADER), REST.findall(headers.get(LABEL_HEADER, "")))
        return SimpleNamespace(headers={LABEL_HEADER: content.label}, body=b"".join(content.first))

    async def fetched(self, bases=(), on_unpack=lambda row: None):
        def unpack(row, name, blob):
            on_unpack(row)
            came[row] = name, bytes(blob)

        with contextlib.closing(Fetcher(self.ask, "g/a", "slices", SLICE_BYTES)) as fetcher:
            came, fetcher.published = {}, {row: part.digest for row, part in self.last.items()}
            fetcher.bases = {row: part.digest for row, part in self.early.items()} | dict(bases)
            await fetcher.fetch(ROWS, unpack)
        return came

    @property
    def rests(self):
        return {row: (part.name, part.blob) for row, part in self.last.items()}


async def test_each_store_is_asked_once_for_each_sixteen_rows(tmp_path):
    assert await (stores := Stores(tmp_path)).fetched() == stores.rests
    assert stores.requests == 4


async def test_an_answer_takes_no_more_parts_than_fit(tmp_path):
    assert await (stores := Stores(tmp_path, last_bytes=3 << 20)).fetched() == stores.rests
    assert stores.requests == len(ROWS) / 2


@pytest.mark.parametrize("base", ["", "f" * 32])
async def test_a_row_whose_base_is_of_no_use_comes_whole(tmp_path, base):
    assert await (stores := Stores(tmp_path)).fetched({6: base}) == stores.rests | {6: stores.whole[6]}


async def test_a_row_that_its_parts_do_not_give_comes_again_whole(tmp_path):
    def spoil_once(row):
        if row == 6 and not spoilt:
            spoilt.append(row)
            raise DamagedError("It is not the published slice")

    spoilt = []
    came = await (stores := Stores(tmp_path)).fetched(on_unpack=spoil_once)
    assert came[6] == stores.whole[6]
    assert all(came[row] in (stores.rests[row], stores.whole[row]) for row in ROWS)


async def test_rows_are_given_out_while_further_ones_are_being_published():
    async def page(after):
        asked.append(after)
        return [SimpleNamespace(row=after, digest="", seq=after + 1)]

    asked, fetcher, early = [], SimpleNamespace(published={}), SimpleNamespace(follow=lambda *_: None)
    news = SliceReader(fetcher, None, page, early).follow(range(3), None)
    assert [(rows, len(asked)) async for rows in news] == [([0], 1), ([1], 2), ([2], 3)]
