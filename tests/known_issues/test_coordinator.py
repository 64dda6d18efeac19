"""Open bugs of the coordinator's pure core."""

from tests.coordinator.test_upkeep import Upkeep
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_the_stores_have_a_scans_manifest_as_soon_as_it_is_complete():
    (stage := Upkeep()).finish(stage.scan)
    stage.write()
    stage.settle()
    assert stage.scan.state == "complete"
    with the_bug():
        assert stage.holders("manifest")
