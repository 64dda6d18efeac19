import random
import weakref
from types import SimpleNamespace

import numpy as np
import pytest

from slicefarm.blobs.bands import is_sound, pack_frame
from slicefarm.blobs.protocol import BandRequest, split_bands
from slicefarm.store.keeping import recent as module
from slicefarm.store.keeping.recent import RecentFrames

SHAPE, ROWS = (50, 2), range(3, 9)
NAMES = [f"projections.{index}.abc" for index in range(60)]
FRAMES = np.random.default_rng(0).poisson(900, (len(NAMES), 11, 50)).astype(np.uint16)
BLOBS = {name: bytes(pack_frame(name, frame.data, SHAPE)) for name, frame in zip(NAMES, FRAMES, strict=True)}


def given(recent, names=NAMES, scan_id="5c"):
    pieces, lacking = recent.gather(BandRequest(scan_id, names, SHAPE, ROWS.start, len(ROWS)))
    answer = b"".join(pieces)
    bands = {name: band for name, band in zip(names, split_bands(answer, len(names)), strict=True) if band}
    assert lacking == len(names) - len(bands)
    return bands


def are_sound(bands):
    return all(is_sound(name, SHAPE, ROWS, band) for name, band in bands.items())


def test_memory_holds_only_the_newest_frames_and_only_for_a_while(monkeypatch):
    recent, clock = RecentFrames(10_000), SimpleNamespace(monotonic=lambda: 0)
    monkeypatch.setattr(module, "time", clock)
    for name, blob in {"flats.0.abc": bytes(20_000), **BLOBS, "slices.0.abc": bytes(9000)}.items():
        recent.keep("5c", {name: blob})
    kept = list(bands := given(recent))
    assert kept == NAMES[-len(kept) :] and 4000 < sum(len(BLOBS[name]) for name in kept) < 10_000 and are_sound(bands)
    assert not given(recent, scan_id="6d")
    clock.monotonic = lambda: 60
    assert not given(recent)


def test_a_frame_that_came_again_is_kept_from_then_on_and_memory_is_let_go_of_after_that(monkeypatch):
    recent, clock, buffer = RecentFrames(1 << 20), SimpleNamespace(), np.frombuffer(BLOBS[NAMES[0]], np.uint8).copy()
    monkeypatch.setattr(module, "time", clock)
    for second in (0, 4):
        clock.monotonic = lambda second=second: second
        recent.keep("5c", {NAMES[0]: buffer.data})
    clock.monotonic, buffer = lambda: 8, weakref.ref(buffer)
    assert list(given(recent)) == NAMES[:1]
    clock.monotonic = lambda: 10
    recent.expire()
    assert buffer() is None


def test_all_of_many_thousand_frames_are_found():
    recent, names = RecentFrames(), [f"projections.{index}.abc" for index in range(15_000)]
    recent.keep("5c", dict.fromkeys(names, BLOBS[NAMES[0]]))
    assert len(given(recent, names)) == len(names)


@pytest.mark.parametrize(("columns", "memory_bytes", "entry_bytes"), [(50, 10_000, 512), (2000, 400_000, 0)])
def test_frames_and_their_entries_fill_over_four_fifths_of_the_memory(columns, memory_bytes, entry_bytes):
    recent, pixels = RecentFrames(memory_bytes), np.random.default_rng(0).poisson(900, (11, columns)).astype(np.uint16)
    blobs = {name: bytes(pack_frame(name, pixels.data, (columns, 2))) for name in NAMES}
    for name, blob in blobs.items():
        recent.keep("5c", {name: blob})
    _, lacking = recent.gather(BandRequest("5c", NAMES, (columns, 2), ROWS.start, len(ROWS)))
    assert 0.8 * memory_bytes < sum(len(blobs[name]) + entry_bytes for name in NAMES[lacking:]) <= memory_bytes


def test_a_frame_counts_as_all_of_the_buffer_that_it_keeps():
    (recent := RecentFrames(10_000)).keep("5c", {NAMES[0]: memoryview(BLOBS[NAMES[0]] + bytes(10_000))[:-10_000]})
    assert not given(recent)


@pytest.mark.parametrize(("lag_s", "kept_s"), [(0.1, 0.75), (1, 1.5), (3, 4.5), (9, 5)])
def test_a_quick_stream_is_kept_only_somewhat_longer_than_its_workers_lag(monkeypatch, lag_s, kept_s):
    recent, clock, names = RecentFrames(1 << 20), SimpleNamespace(), [f"projections.{n}.abc" for n in range(2000)]
    monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(module, "_SURE_BYTES", 0)
    for tick, name in enumerate(names):
        clock.monotonic = lambda tick=tick: tick / 20
        recent.keep("5c", {name: BLOBS[NAMES[0]]})
        given(recent, [names[max(0, tick - round(20 * lag_s))]])
    assert len(given(recent, names)) / 20 == pytest.approx(kept_s, abs=0.11)


def test_thick_bands_are_sent_from_where_they_lie():
    shape, pixels = (4000, 2), np.random.default_rng(0).poisson(900, (11, 4000)).astype(np.uint16)
    blobs = {name: pack_frame(name, pixels.data, shape) for name in NAMES[:4:2]}
    (recent := RecentFrames()).keep("5c", blobs)
    pieces, lacking = recent.gather(BandRequest("5c", NAMES[:3], shape, ROWS.start, len(ROWS)))
    bands = split_bands(b"".join(pieces), 3)
    assert [is_sound(name, shape, ROWS, band) for name, band in zip(NAMES, bands, strict=False)] == [True, False, True]
    assert lacking == 1 and pieces[-1].obj is blobs[NAMES[2]].obj


def test_a_blob_with_any_numbers_gives_no_bytes_from_outside_itself():
    recent, rng = RecentFrames(10_000), random.Random(0)
    for _ in range(3000):
        blob = bytearray(BLOBS[NAMES[0]][: rng.randrange(1, 700)])
        blob[rng.randrange(min(60, len(blob)))] = rng.randrange(256)
        recent.keep("5c", {NAMES[0]: blob})
        assert all(band in blob for band in given(recent, NAMES[:1]).values())
