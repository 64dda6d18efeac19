"""Open bugs of series."""

from tests.coordinator.test_rerun_volumes import recipes_around_a_deletion
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
async def test_a_thin_reruns_volume_keeps_its_measured_angles_when_the_original_is_deleted():
    before, after = await recipes_around_a_deletion(rows=2, is_measured=True)
    with the_bug():
        assert after == before
