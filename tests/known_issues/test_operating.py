"""What an operator meets after an upgrade, a loss or a leaked link."""

from slicefarm.engine.probe import PREVIOUS
from tests.coordinator.test_new_engine import WIDE, after_an_upgrade
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_an_upgrade_fails_no_scan_that_is_half_published():
    _, scan = after_an_upgrade(PREVIOUS, **WIDE)
    assert len(scan.publications) == 1
    with the_bug():
        assert scan.state != "failed"
