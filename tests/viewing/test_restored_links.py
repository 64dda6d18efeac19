"""The operator's links outlast a lost ledger, and so do their revocations."""

import pytest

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
    lose_ledger(folder, tmp_path / "backup")
    with running(folder, 1) as farm:
        succeeds("rebuild", "--cluster", farm.file)
        assert [answer(f"{url}/0/0/0/0").status_code for url in (leaked, kept)] == [401, 200]
        succeeds("revoke", "g", kept, "--cluster", farm.file)
        assert answer(f"{kept}/0/0/0/0").status_code == 401
