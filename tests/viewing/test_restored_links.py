"""The operator's links outlast a lost ledger, and so do their revocations."""

from unittest.mock import AsyncMock, Mock

import pytest

from slicefarm.access.tokens import TokenRecord
from slicefarm.coordinator.upkeep import revocations
from tests.system.scans import random_scan
from tests.system.test_rebuilding import lose_ledger, running, succeeds
from tests.viewing.reading import answer, link


@pytest.mark.parametrize("backup_has_them", [False, True])
def test_a_restore_neither_ends_a_link_of_the_operators_nor_revives_one(tmp_path, backup_has_them):
    def back_up():
        succeeds("backup", "--config", folder / "config.toml", "--out", tmp_path / "backup")

    with running(folder := tmp_path / "farm", 1) as farm:
        farm.run(scan := random_scan("g/rod"))
        backup_has_them or back_up()
        leaked, kept = link(farm, scan.name), link(farm, scan.name)
        backup_has_them and back_up()
        succeeds("revoke", "g", leaked, "--cluster", farm.file)
        unlisted = farm.ask("GET", "/v1/scans/g/rod/slices/0", allow_redirects=False).headers["Location"]
        succeeds("revoke", "unbound-links", "--all", "--cluster", farm.file)
    lose_ledger(folder, tmp_path / "backup")
    with running(folder, 1) as farm:
        succeeds("rebuild", "--cluster", farm.file)
        assert [answer(f"{url}/0/0/0/0").status_code for url in (leaked, kept)] == [401, 200]
        assert answer(unlisted).status_code == 401
        succeeds("revoke", "g", kept, "--cluster", farm.file)
        assert answer(f"{kept}/0/0/0/0").status_code == 401


async def test_the_stores_are_told_of_a_link_that_a_coordinator_of_0_9_0_has_revoked(monkeypatch):
    async def revoked_links(_, told):
        noted.update(told)
        return noted

    async def ask(_, __, call):
        return {"s0": await call("s0")}, True

    noted, ids = set(), {"link-" + "0" * 16: 1.0, "link-" + "1" * 16: None, "token": 1.0}
    records = [TokenRecord("g", name, "", 0, revoked_at) for name, revoked_at in ids.items()]
    monkeypatch.setattr(revocations.Register, "records", AsyncMock(return_value=records))
    monkeypatch.setattr(revocations.Broadcast, "ask", ask)
    assert await revocations.share_revocations(Mock(stores=Mock(revoked_links=revoked_links)))
    assert noted == {("g", "link-" + "0" * 16)}
