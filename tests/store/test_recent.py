import multiprocessing
import random
from types import SimpleNamespace

import numpy as np

from slicefarm.blobs.bands import is_sound, pack_frame
from slicefarm.blobs.protocol import BandRequest, split_bands
from slicefarm.store.keeping import recent as module
from slicefarm.store.keeping.recent import RecentFrames

SHAPE, ROWS = (50, 2), range(3, 9)
NAMES = [f"projections.{index}.abc" for index in range(60)]
FRAMES = np.random.default_rng(0).poisson(900, (len(NAMES), 11, 50)).astype(np.uint16)
BLOBS = {name: pack_frame(name, frame.data, SHAPE) for name, frame in zip(NAMES, FRAMES, strict=True)}


def given(recent, names=NAMES, scan_id="5c"):
    answer, lacking = recent.gather(BandRequest(scan_id, names, SHAPE, ROWS.start, len(ROWS)))
    bands = {name: band for name, band in zip(names, split_bands(answer, len(names)), strict=True) if band}
    assert lacking == len(names) - len(bands)
    return bands


def are_sound(bands):
    return all(is_sound(name, SHAPE, ROWS, band) for name, band in bands.items())


def test_memory_holds_only_the_newest_frames_and_only_for_a_while(monkeypatch):
    recent, clock = RecentFrames(10_000), SimpleNamespace(monotonic=lambda: 0)
    monkeypatch.setattr(module, "time", clock)
    recent.keep("5c", {**BLOBS, "slices.0.abc": bytes(4000), "flats.0.abc": bytes(20_000)})
    kept = list(bands := given(recent))
    assert kept == NAMES[-len(kept) :] and 8000 < sum(len(BLOBS[name]) for name in kept) < 10_000 and are_sound(bands)
    assert not given(recent, scan_id="6d")
    clock.monotonic = lambda: 60
    assert not given(recent)


def test_frames_that_come_slowly_are_all_kept_for_their_time_in_little_of_the_memory(monkeypatch):
    recent, clock = RecentFrames(1 << 20), SimpleNamespace()
    monkeypatch.setattr(module, "time", clock)
    for second, name in enumerate(NAMES):
        clock.monotonic = lambda second=second: second
        recent.keep("5c", {name: BLOBS[name]})
        assert set(given(recent)) >= set(NAMES[: second + 1][-5:])
    assert not any(recent._ring[10_000 - (1 << 20) :])


def test_the_table_finds_all_of_many_thousand_frames():
    recent, names = RecentFrames(), [f"projections.{index}.abc" for index in range(15_000)]
    recent.keep("5c", dict.fromkeys(names, BLOBS[NAMES[0]]))
    assert len(given(recent, names)) == len(names)


def test_a_reader_in_another_process_never_gets_a_band_that_is_being_overwritten():
    def write():
        while True:
            recent.keep("5c", BLOBS)

    recent, seen = RecentFrames(20_000), 0
    (writer := multiprocessing.get_context("fork").Process(target=write)).start()
    try:
        while seen < 100_000:
            bands = given(recent)
            assert are_sound(bands) and writer.is_alive()
            seen += len(bands)
    finally:
        writer.kill()
        writer.join()


def test_a_blob_with_any_numbers_gives_no_bytes_from_outside_itself():
    recent, rng = RecentFrames(10_000), random.Random(0)
    for _ in range(3000):
        blob = bytearray(BLOBS[NAMES[0]][: rng.randrange(1, 700)])
        blob[rng.randrange(min(60, len(blob)))] = rng.randrange(256)
        recent.keep("5c", {NAMES[0]: blob})
        assert all(band in blob for band in given(recent, NAMES[:1]).values())
