"""Planes, their cache, and the boxes that are cut from them, without a cluster."""

import asyncio
import itertools
import mmap
from pathlib import Path

import numpy as np
import pytest

from slicefarm.blobs.slices import pack_slice
from slicefarm.client.regions import LazyVolume
from slicefarm.model.errors import Problem, deleted_scan, unavailable
from slicefarm.model.looking import LEASE_S, Box, Held, Located, Look, home_of
from slicefarm.model.pyramid import Pyramid
from slicefarm.store.viewing import pieces, planes
from slicefarm.store.viewing.gathering import Gatherer
from slicefarm.store.viewing.pieces import Cutter
from slicefarm.store.viewing.planes import Cache, Plane
from tests.viewing.reading import means

STEP, HOME = np.float32(3.7e-7), "abc"[home_of("g/s", 0, "abc")]


def rounded(shape, span=3000, offset=0):
    return (np.random.default_rng(span).integers(-span, span + 1, shape) + offset).astype(np.float32) * STEP


@pytest.mark.parametrize(
    ("span", "offset", "step", "pixel_bytes"),
    [(0, 0, STEP, 2), (32767, 0, STEP, 2), (9, 2**21 - 10, STEP, 2), (40000, 0, STEP, 4), (9, 0, 0, 4), (9, 0, 1, 4)],
)
def test_a_plane_gives_the_very_bits_back_in_as_few_bytes_as_hold_them(span, offset, step, pixel_bytes):
    plane, out = Plane(image := rounded((601, 601), span, offset), step), np.empty((598, 593), np.float32)
    assert Plane.take([(plane, 0)], Box((0, 3, 8), (1, 598, 593)), out) == [True]
    assert out.tobytes() == image[3:, 8:].tobytes()
    assert plane.nbytes == pixel_bytes * image.size


@pytest.mark.parametrize(("start", "factor"), [((0, 7, 0), 1), ((0, 0, -1), 1), ((0, 0, 0), 3)])
def test_no_window_reaches_outside_its_plane(start, factor):
    with pytest.raises(ValueError, match="does not fit"):
        Plane.take([(Plane(rounded((10, 10)), STEP), 0)], Box(start, (1, 4, 4), (1, factor)), np.zeros((4, 4)))


def test_a_cache_keeps_what_was_used_last_and_decoding_ahead_replaces_only_what_is_idle():
    cache, value = Cache(25_000), np.zeros(10_000, np.uint8)
    for now_s, name in enumerate("abac"):
        cache.keep(name, value, now_s)
    assert cache.get("b", 4) is None and cache.size_bytes < 25_000
    assert not cache.has_room(10_000, unused_since_s=1) and cache.has_room(10_000, unused_since_s=2.5)
    cache.keep("huge", np.zeros(30_000, np.uint8), 5)
    assert cache.get("c", 6) is value and cache.get("huge", 6) is None and not cache.has_room(30_000, 9)


@pytest.mark.parametrize(("peak", "pixel_bytes"), [(60_000, 2), (-60_000, 2), (70_000, 4)])
def test_a_lone_bright_pixel_is_kept_exactly(peak, pixel_bytes):
    (image := rounded((601, 601)))[7, 300] = np.float32(peak) * STEP
    plane, out = Plane(image, STEP), np.empty_like(image)
    assert Plane.take([(plane, 0)], Box((0, 0, 0), (1, 601, 601)), out) == [True] and np.array_equal(out, image)
    assert plane.nbytes == pixel_bytes * image.size


def test_the_kernel_may_take_a_plane_back_under_a_python_with_no_name_for_that(monkeypatch):
    monkeypatch.delattr(mmap, "MADV_FREE", raising=False)
    (plane := Plane(rounded((2048, 2048)), STEP)).loosen()
    assert int(Path("/proc/self/smaps_rollup").read_text().partition("LazyFree:")[2].split()[0]) > plane.nbytes / 2048


class Stores:
    """Three, of which two hold each slice, and their leader."""

    def __init__(self, cache_bytes=1e9):
        self.voxels, self.final, self.fate = rounded((70, 75, 75)), 70, None
        packed = [pack_slice(f"slices/{row}", image, STEP) for row, image in enumerate(self.voxels)]
        self.held = [Held(row, "ab", each.name, tuple("abcab"[row % 3 :][:2])) for row, each in enumerate(packed)]
        self.copies = {(store, each.row): packed[each.row].blob for each in self.held for store in each.holders}
        self.cutters = {store: self._cutter(store, cache_bytes) for store in "abc"}
        self.reads, self.calls, self.state, self.asked = 0, 0, "reconstructing", set()
        self.gatherer = Gatherer(HOME, self.cutters[HOME], self._locate, self._ask)

    def _cutter(self, store, cache_bytes):
        async def find(slices):
            return [("", 0, 0)] * len(slices)

        async def fetch(held):
            self.reads += 1
            return self.copies[store if store in held.holders else held.holders[0], held.row]

        return Cutter(2, cache_bytes, 1e9, find, fetch)

    async def _locate(self, asked):
        self.calls += 1
        if self.fate:
            raise self.fate
        return Located("1", asked.known, self.held[asked.known : self.final], [*"abc"], set(), self.state, 75)

    async def _ask(self, store, piece):
        self.asked.add(store)
        if store not in self.cutters:
            raise unavailable("No answer.")
        return (await self.cutters[store].cut(piece)).tobytes()

    async def check(self, start=(0, 0, 0), deep=1, wide=1):
        expected = means(self.voxels[start[0] :, start[1] :, start[2] :], deep, wide)
        box = Box(start, expected.shape, (deep, wide))
        assert await self.gatherer.gather(Look("g/s", "ab", None, None, box, None), box) == expected.tobytes()


@pytest.mark.parametrize("cache_bytes", [0, 100_000, 1e9])
async def test_any_box_has_the_exact_means_whatever_is_cached(cache_bytes):
    stores = Stores(cache_bytes)
    for start, bins in itertools.product([(0, 0, 0), (5, 8, 16), (1, 3, 2)], [(1, 1), (3, 3), (1, 8), (16, 16)]):
        await stores.check(start, *bins)


async def test_viewers_who_come_together_share_each_decoding_and_each_call_to_the_leader():
    stores = Stores()
    await asyncio.gather(*(stores.check((0, y, 0)) for y in range(20)))
    assert (stores.reads, stores.calls) == (70, 1)


async def test_a_coarse_look_comes_first_and_then_the_whole_volume_is_decoded_ahead():
    (stores := Stores()).state = "complete"
    await stores.check(wide=8)
    assert stores.reads == 70
    await asyncio.sleep(10)
    reads = stores.reads
    await stores.check()
    assert stores.reads == reads


async def test_once_zarr_has_opened_a_volume_a_chunks_home_needs_no_other_store(monkeypatch):
    monkeypatch.setattr(planes, "_MAPPED_BYTES", 0)
    (stores := Stores()).state = "complete"
    coarse = Box((0, 0, 0), (2, 9, 9), (8, 8))
    await stores.gatherer.gather(Look("g/s", "ab", None, None, coarse, coarse.shape), coarse)
    await asyncio.sleep(0.5)
    assert stores.reads == 70  # The rest of the coarse level is ready too.
    await asyncio.sleep(3)
    stores.asked.clear()
    await stores.check()
    await stores.check(deep=2, wide=2)
    assert stores.asked == {HOME}
    adopted = next(each for each in stores.held if HOME not in each.holders)
    stores.cutters[HOME]._planes.get(adopted.blob, 0)._values.madvise(mmap.MADV_DONTNEED)
    stores.copies[adopted.holders[0], adopted.row] = b"damaged"
    await stores.check(deep=2, wide=2)


async def test_a_first_look_through_many_slices_leaves_their_planes_to_the_second(monkeypatch):
    monkeypatch.setattr(pieces, "_DEEP_ROWS", 50)
    stores = Stores()
    for reads in 70, 140, 140:
        await stores.check()
        assert stores.reads == reads


@pytest.mark.parametrize("factor", [1, 2])
async def test_pages_that_the_kernel_took_back_are_decoded_again(monkeypatch, factor):
    monkeypatch.setattr(planes, "_MAPPED_BYTES", 0)
    await (stores := Stores()).check()
    for cutter in stores.cutters.values():
        for plane, _ in list(cutter._planes._entries.values())[::3]:
            plane._values.madvise(mmap.MADV_DONTNEED, 0, mmap.PAGESIZE)
    await stores.check(deep=factor, wide=factor)
    assert 70 < stores.reads < 100


async def test_a_dead_store_or_damage_on_all_stores_costs_no_voxel_while_each_slice_has_a_copy():
    del (stores := Stores()).cutters["a"]
    await stores.check(deep=4, wide=4)
    stores = Stores()
    for each in stores.held:
        stores.copies[each.holders[each.row // 3 % 2], each.row] = b"damaged"
    await stores.check(deep=4, wide=4)


async def test_a_slice_with_no_sound_copy_is_refused():
    stores = Stores()
    for store in stores.held[9].holders:
        stores.copies[store, 9] = stores.copies[store, 12]
    with pytest.raises(Problem, match="slice 9") as refusal:
        await stores.check(deep=8, wide=8)
    assert refusal.value.status == 503


async def test_a_slice_is_served_as_soon_as_it_is_published_and_not_once_a_deletion_is_answered():
    (stores := Stores()).final = 69
    with pytest.raises(Problem, match="Slice 69 is not final"):
        await stores.check()
    stores.final = 70
    await stores.check()
    stores.fate = deleted_scan("g/s")
    await asyncio.sleep(LEASE_S * 1.01)
    with pytest.raises(Problem, match="was deleted"):
        await stores.check()


@pytest.mark.parametrize("most", [1, 7, 30, 31, 100, 1000])
def test_a_boxs_bands_are_its_voxels_in_order(most):
    voxels, box = np.arange(20**3).reshape(20, 20, 20), Box((1, 2, 3), (4, 5, 6), (3, 2))

    def corners(each):
        spans = zip(each.start, each.shape, (3, 2, 2), strict=True)
        return voxels[tuple(slice(first, first + size * n, n) for first, size, n in spans)].ravel().tolist()

    assert [voxel for band in box.bands(most) for voxel in corners(band)] == corners(box)


@pytest.mark.parametrize(
    "shape", [(1, 2, 2), (2, 2048, 2048), (7, 301, 301), (600, 3, 3), (97, 530, 530), (13, 8193, 8193)]
)
def test_the_chunks_of_each_level_cover_it_once_and_lie_in_the_volume(shape):
    pyramid = Pyramid(title="", shape=shape)
    for level in range(pyramid.levels):
        array = pyramid.document(f"{level}/.zarray", None)
        counts = [-(-size // chunk) for size, chunk in zip(array["shape"], array["chunks"], strict=True)]
        boxes = [pyramid.chunk(f"{level}/{z}/{y}/{x}")[1] for z, y, x in np.ndindex(*counts)]
        assert np.prod(array["chunks"]) <= 48**3 and array["chunks"][0] * shape[1] ** 2 <= 48 * 8192**2
        assert sum(box.voxels for box in boxes) == np.prod(array["shape"]) > 0
        assert boxes[-1].rows.stop <= shape[0] and boxes[-1].start[2] + (boxes[-1].shape[2] << level) <= shape[2]
        for key in (f"{level}/{counts[0]}/0/0", f"{level}/0/0/{counts[2]}", f"{level}/0/0/0/0", "99/0/0/0"):
            with pytest.raises(Problem, match="no such key"):
                pyramid.chunk(key)


@pytest.mark.parametrize("shape", [(6, 7, 8), (3, 6, 7, 8)])
def test_a_lazy_volume_is_indexed_like_an_array_and_reads_no_slice_in_vain(shape):
    voxels, read = rounded(shape), []

    def get(*place):
        read.extend(place[-3])
        return voxels[place[:-3]][np.ix_(*place[-3:])]

    lazy, s = LazyVolume(shape, "<f4", get), np.s_
    for index in [
        2,
        -1,
        s[...],
        s[1, 2, 3],
        s[..., 4],
        s[::2, ::-1],
        s[5:1:-3, None, ..., 1::3],
        s[4:4],
        s[:, :99],
        (),
    ]:
        assert np.array_equal(lazy[index], voxels[index]) and np.shape(lazy[index]) == np.shape(voxels[index])
    read.clear()
    lazy[..., ::4, :, :]
    assert set(read) == {0, 4}
    for index in [6, (0,) * 5, [1, 2], 1.5, True]:
        with pytest.raises(IndexError):
            lazy[index]
