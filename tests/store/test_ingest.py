import types
from unittest.mock import AsyncMock, MagicMock

import msgspec
import pytest
from msgspec.structs import replace

from slicefarm.model.errors import Problem
from slicefarm.model.records import HEADERS_PREFIX, Header, Record
from slicefarm.model.scan import ScanSettings
from slicefarm.net.server import RECHECK, unauthorized
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.receiving.frames import Layout
from slicefarm.store.receiving.ingest import Ingest
from slicefarm.store.receiving.urgency import Timetable

ENDED = Header("ab", "complete", 1, "engine", manifest=Record("cd", ("s0",)))


@pytest.mark.parametrize(("meanwhile", "code"), [("deleted", "deleted"), ("complete", "manifest_missing")])
async def test_a_manifest_is_called_missing_only_if_the_header_still_names_it(meanwhile, code):
    values = {HEADERS_PREFIX + "g/a": msgspec.msgpack.encode(ENDED)}

    async def transact(read):
        return types.SimpleNamespace(values={key: values[key] for key in read if key in values})

    async def read_manifest(*_):
        values[HEADERS_PREFIX + "g/a"] = msgspec.msgpack.encode(replace(ENDED, phase=meanwhile))
        return b""

    stores = types.SimpleNamespace(members=types.SimpleNamespace(in_zone=lambda _: ["s0"]), read_manifest=read_manifest)
    ingest = Ingest(types.SimpleNamespace(transact=transact), None, None, None, None, None, stores)
    with pytest.raises(Problem) as refusal:
        await ingest._read("g/a", ["projections/0"])
    assert refusal.value.code == code


async def test_a_small_frame_is_not_saved_if_its_token_was_revoked_while_it_waited_for_its_turn():
    class Request(dict):
        has_arrived, check_size, transport = True, max, types.SimpleNamespace(is_closing=bool)

    async def revoke(_):
        request[RECHECK].side_effect = unauthorized()

    request, saver = Request({RECHECK: AsyncMock()}), AsyncMock()
    request.match_info, request.headers = {"group": "g", "kind": "flats", "index": "0"}, {}
    request.read_body = AsyncMock(return_value=bytes(4))
    settings = ScanSettings(rows=1, columns=2, angles_deg=(0, 90), darks=0, flats=1)
    scan = Header("ab", "active", 1, "engine"), settings, Timetable(settings), Layout(settings, 1, {})
    lanes = MagicMock(of=lambda _: MagicMock(gate=MagicMock(enter=revoke)))
    with pytest.raises(Problem) as refusal:
        await Ingest(None, saver, lanes, None, Tally(), None, None)._save(request, "g/a", scan)
    assert refusal.value.status == 401
    saver.save.assert_not_called()
