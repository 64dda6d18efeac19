import json

import msgspec
import pytest
from aiohttp.test_utils import make_mocked_request

from slicefarm.coordinator.public import PublicApi
from slicefarm.coordinator.term import Term
from slicefarm.model.records import Record, ScanKeys
from tests.coordinator.stage import HOLDERS, Stage, settings, under


@pytest.mark.parametrize("state", ["acquiring", "cancelled"])
async def test_a_status_counts_a_frame_that_no_store_reported(state):
    stage = Stage()
    scan = stage.accept("g/a", settings())
    stage.ledger[ScanKeys(scan.id).records + "projections/5"] = msgspec.msgpack.encode(Record("d", HOLDERS))

    class Ledger:
        async def read_prefix(self, prefix):
            return under(stage.ledger, prefix)

    class SettlingAtOnce(Term):
        async def settle(self):
            stage.settle()

    api = PublicApi("coordinator", SettlingAtOnce(stage.farm, None, Ledger()))
    for handler in (api.cancel_scan if state == "cancelled" else api.get_scan, api.get_scan):
        status = json.loads(
            (await handler(make_mocked_request("GET", "/", match_info={"group": "g", "name": "a"}))).body
        )
        assert (status["state"], status["saved_frames"]) == (state, 1)
        assert 5 not in status["missing_frames"].get("projections", [])
