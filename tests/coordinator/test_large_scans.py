"""Nothing that grows with valid input meets a fixed limit."""

import json
import random
from collections import deque

import msgspec
import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from slicefarm.coordinator.api.public import get_scan
from slicefarm.coordinator.core.writes import Write, take_batch
from slicefarm.coordinator.history import read_keys
from slicefarm.ledger.protocol import Txn
from slicefarm.model import selection
from slicefarm.model.errors import unavailable
from slicefarm.model.messages.work import Result
from slicefarm.model.recipe import Flaws, LeftOut, Sweep
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import HEADERS_PREFIX, Record, digest_of
from slicefarm.model.scan import MAX_ANGLES, MAX_NOTE_LENGTH, MAX_NOTES, MAX_REFERENCE_FRAMES, MAX_SIDE, ScanSettings
from slicefarm.model.selection import runs_of
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import ENGINE, HOLDERS, Stage, apply, settings
from tests.coordinator.terms import listed, next_term


def flaws_without(frames):
    return Flaws(1, 2, left_out=(LeftOut("projections", "no_beam", runs_of(frames)),))


def publish(stage, scan, row, flaws):
    record = Record(digest_of(b"%d" % row), HOLDERS, flaws=flaws)
    stage.farm.publishing.result_stored(scan, Result("w0", scan.id, row, scan.inputs, ENGINE, record))


def settle_within_limits(stage):
    """Returns the bytes written."""
    size_bytes = 0
    while stage.farm.catalog.writes:
        apply(stage.ledger, write := take_batch(stage.farm.catalog.writes))
        size_bytes += Txn(put=write.put, delete_prefixes=write.delete_prefixes).checked_size()
    return size_bytes


def test_the_largest_scan_with_every_other_frame_bad_fits_the_ledger_and_keeps_its_whole_recipe():
    stage, references = Stage(), {"flats": MAX_REFERENCE_FRAMES, "darks": MAX_REFERENCE_FRAMES}
    notes = tuple(chr(0x1F600 + k) * MAX_NOTE_LENGTH for k in range(MAX_NOTES))
    scan = stage.accept("g/a", settings(MAX_SIDE, 16, MAX_ANGLES, notes=notes, deadline_s=86_400, **references))
    stage.farm.frames.seen(scan, {slot: Record(digest_of(slot.encode()), HOLDERS) for slot in scan.unsaved})
    flicker = flaws_without(range(0, MAX_ANGLES, 2))
    for row in range(MAX_SIDE):
        publish(stage, scan, row, flicker)
    stage.farm.catalog.compact(scan)
    assert settle_within_limits(stage) < 60 * (MAX_ANGLES + MAX_SIDE)
    stage.fail_over()
    assert stage.farm.catalog.in_memory(scan.id).recipe().left_out == (replace(flicker.left_out[0], rows=MAX_SIDE),)


@pytest.mark.parametrize("seed", range(5))
def test_left_out_frames_add_up_alike_through_takeovers_repairs_and_records_of_earlier_releases(seed):
    stage, chance = Stage(), random.Random(seed)
    stage.save(scan := stage.accept("g/a", settings(rows=30, angles=400)))
    stage.farm.catalog.save_records(scan, scan.records)
    gone = set()
    for count, row in enumerate(chance.sample(range(30), 30), start=1):
        frames = {first + k for first in chance.sample(range(390), 4) for k in range(chance.randint(1, 10))}
        publish(stage, scan, row, flaws := flaws_without(frames))
        stage.settle()
        if count <= 10:  # As release 0.7.0 wrote it.
            whole = replace(scan.published(row), flaws=flaws)
            stage.ledger[RecordSet(scan.id).prefix + f"slices/{row}"] = msgspec.msgpack.encode(whole)
        stage.farm.catalog.save_records(scan, [f"slices/{chance.choice(scan.publications).row}"])
        if scan.header.ended:
            stage.farm.catalog.compact(scan)
        stage.settle()
        if count > 10 or scan.header.ended:
            stage.fail_over()
            scan = stage.farm.catalog.in_memory(scan.id)
        gone |= frames
        assert scan.flaws == Flaws(count, 2 * count, 0, (LeftOut("projections", "no_beam", runs_of(gone), count),))
    assert sum(len(each.flaws.left_out[0].frames) for each in scan.records.values() if each.flaws) == len(gone)


def test_a_large_write_is_not_added_to_others():
    writes = deque([Write({"a": bytes(900_000)}), Write({"b": bytes(7_900_000)}), Write({"c": b"c"})])
    assert [list(take_batch(writes).put) for _ in range(3)] == [["a"], ["b"], ["c"]]


class SlowLedger(MemoryLedger):
    async def transact(self, *, read=(), **others):
        if sum(len(self.values.get(key, b"")) for key in read) > 4e6:
            raise unavailable("No answer came in time.")
        return await super().transact(read=read, **others)


@pytest.mark.parametrize("small", [0, 20, 700])
async def test_headers_with_long_notes_are_read_in_pages_that_come_in_time(small):
    long = bytes(200_000)
    values = {f"scans/{index}": b"short" if index < small else long for index in range(900)}
    assert await read_keys(SlowLedger(values), [*values, "scans/none"]) == values


def test_a_sweep_of_a_time_series_goes_through_its_angles_no_more_often_for_more_values(monkeypatch):
    walks, long_builds, check = [], [], ScanSettings._check_selection
    monkeypatch.setattr(selection.statistics, "median", lambda steps: walks.append(1) or 0.12)
    monkeypatch.setattr(ScanSettings, "_check_selection", lambda it: long_builds.append(it.angles > 1) or check(it))
    selection._turns.cache_clear()
    series = settings(angles_deg=tuple(0.12 * k for k in range(MAX_ANGLES)), turn=1)
    long_builds.clear()
    Sweep(row=1, setting="ring_strength", values=tuple(1 + k / 10 for k in range(50))).applied_to(series)
    assert len(walks) == 1
    assert sum(long_builds) < 5


@pytest.mark.parametrize("from_earlier_release", [False, True])
async def test_a_header_stays_small_and_the_scans_own_status_whole(from_earlier_release):
    stage, notes = Stage(), tuple(chr(0x1F600 + k) * MAX_NOTE_LENGTH for k in range(MAX_NOTES - 1))
    stage.save(scan := stage.accept("g/a", settings(rows=1, angles=3000, notes=(*notes, "A short note."))))
    publish(stage, scan, 0, flaws_without(range(0, 3000, 2)))
    stage.farm.catalog.compact(scan)
    stage.settle()
    whole, key = json.loads(msgspec.json.encode(scan.status())), HEADERS_PREFIX + "g/a"
    if from_earlier_release:
        stage.ledger[key] = msgspec.msgpack.encode(replace(scan.header, summary=scan.status()))
    async with next_term(stage) as term:
        short = (await listed(term))["g/a"]
        assert (len(short["warnings"]), len(short["findings"])) == (len(whole["warnings"]), 1)
        assert "A short note." in short["warnings"]
        assert short["warnings"][0].endswith("(shortened)")
        assert short["findings"][0]["detail"].endswith("(shortened)")
        request = make_mocked_request("GET", "/", match_info={"group": "g", "name": "a"})
        assert json.loads((await get_scan(term, request)).body) == whole
        await term.settle()
    assert len(stage.ledger[key]) < 10_000
