"""Frames and slices of up to a gigabyte, without moving one."""

import asyncio
import itertools
import random

import numpy as np
import pytest

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.bands import pack_frame, packed_room
from slicefarm.blobs.protocol import Link, Priority
from slicefarm.store.keeping import lines
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.measuring.strain import Strain
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.receiving.gate import Turn
from slicefarm.store.receiving.lanes import Lanes
from slicefarm.store.receiving.urgency import Urgency
from slicefarm.store.serving.contents import Copy, early_parts

NAME, SIDE = "projections.0.ab", 16_384
PIXELS = random.Random(0).randbytes(4 * SIDE * 200)
BLOB = bytes(pack_frame(NAME, PIXELS, (2048, 4)))


@pytest.mark.parametrize("size", [999_999_999, 10**9, packed_room(SIDE, (SIDE, 4))])
def test_a_pack_describes_a_blob_of_any_size(size):
    assert size <= blob_format.MAX_BLOB_BYTES
    (appended, _), index, (line,) = lines.lay_out({NAME: np.empty(size, np.uint8).data}, 0, 0)
    assert list(lines.parse(index)) == [line]
    for heading, start, offset in [(appended, 0, line.offset), (*lines.heading(NAME, 8192, size)[:2], 8192)]:
        found = lines._IN_THE_PACK.search(heading)
        assert (start + found.end(), next(lines.parse(found[1]))[:3]) == (offset, (NAME, offset, size))


def test_a_blob_is_checked_and_unpacked_a_piece_at_a_time():
    def read_at(size, offset):
        assert size < 5 << 20 < len(BLOB) / 2
        return BLOB[offset : offset + size]

    assert b"".join(blob_format.unpack(NAME, read_at, blob_format.verify(NAME, read_at))) == PIXELS


def test_no_damaged_byte_of_a_huge_blob_is_sent_and_the_next_reader_is_refused_at_once(tmp_path, monkeypatch):
    def sent():
        pieces = []
        with pytest.raises(NoCopyError), disk.reading("5c", NAME) as read_at:
            content = Copy(Link("5c", NAME, [], {}, packed_with=[]), disk, read_at).packed(None)
            pieces += itertools.chain(content.first, content.others)
        return b"".join(pieces)

    monkeypatch.setattr("slicefarm.store.serving.contents.HUGE_BYTES", 1 << 20)
    (disk := Disk(tmp_path, str, str)).write("5c", {NAME: BLOB[:-9] + bytes(9)})
    assert 0 < len(first := sent()) < len(BLOB) and BLOB.startswith(first)
    assert sent() == b""


def test_an_answer_has_the_early_parts_that_are_there_and_that_fit():
    def read(name):
        if name == "gone":
            raise NoCopyError(name)
        return bytes(5 << 20)

    assert early_parts(["gone", "a", "b", "c"], read).label == "a,b"
    with pytest.raises(NoCopyError):
        early_parts(["gone"], read)


async def test_huge_frames_take_neither_the_turns_nor_the_memory_of_small_ones():
    def enter(size_bytes):
        turn = Turn(Priority.LIVE, "ab", size_bytes, "g", has_arrived=True)
        return asyncio.create_task(lanes.of(size_bytes).gate.enter(turn))

    lanes = Lanes(Urgency(), Tally(), Strain())
    entering = [*map(enter, [1 << 30] * 3 + [1 << 17])]
    await asyncio.sleep(0)
    assert [each.done() for each in entering] == [True, True, False, True]
    entering[2].cancel()
    with lanes.of(1 << 30).nodes.holding("stores", 1 << 30):
        assert lanes.of(1 << 17).nodes.admits("stores", 1 << 17)
