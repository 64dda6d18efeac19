import types

import msgspec
import pytest
from msgspec.structs import replace

from slicefarm.model.errors import Problem
from slicefarm.model.records import HEADERS_PREFIX, Header, Record
from slicefarm.store.ingest import Ingest

ENDED = Header("ab", "complete", 1, "engine", manifest=Record("cd", ("s0",)))


@pytest.mark.parametrize(("meanwhile", "code"), [("deleted", "deleted"), ("complete", "manifest_missing")])
async def test_a_manifest_is_called_missing_only_if_the_header_still_names_it(meanwhile, code):
    values = {HEADERS_PREFIX + "g/a": msgspec.msgpack.encode(ENDED)}

    async def transact(read):
        return types.SimpleNamespace(values={key: values[key] for key in read if key in values})

    async def read_manifest(*_):
        values[HEADERS_PREFIX + "g/a"] = msgspec.msgpack.encode(replace(ENDED, phase=meanwhile))
        return b""

    stores = types.SimpleNamespace(in_zone=lambda _: ["s0"], read_manifest=read_manifest)
    ingest = Ingest(types.SimpleNamespace(transact=transact), None, None, None, None, None, stores, None)
    with pytest.raises(Problem) as refusal:
        await ingest._read("g/a", "projections/0")
    assert refusal.value.code == code
