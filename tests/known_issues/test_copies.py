"""Copies and rebuilds."""

from tests.known_issues.expecting import open_bug, the_bug
from tests.system.test_lasting_order import listed_after_a_rebuild, listed_while_no_store_writes
from tests.system.test_rebuilding import running
from tests.system.test_series import random_series


@open_bug
def test_publications_keep_their_numbers_if_the_ledger_is_lost_while_no_store_can_write(tmp_path):
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        before = listed_while_no_store_writes(farm, series := random_series(48, rows=40))
    after = listed_after_a_rebuild(folder, series)
    with the_bug():
        assert after == before
