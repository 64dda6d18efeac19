"""A volume's status tells of its own slices that cannot be read, and of no others."""

from tests.coordinator.stage import Stage
from tests.coordinator.test_segments import WINDOW, acquiring, publish_open_volumes


def test_each_volume_has_its_own_share_of_a_segments_absent_slices():
    series = acquiring(stage := Stage(), range(9 * WINDOW))
    volumes = {}
    while series.open:
        volumes |= series.open
        publish_open_volumes(stage, series)
    home = volumes[0].home

    def told(number):
        status = stage.farm.statuses.of(volumes[number])
        return [absent and absent.some for absent in (status.lost, status.unreachable)]

    stage.farm.losses.found(home, ["slices/15"], [f"slices/{number}" for number in range(3, 15)])
    assert told(0) == told(8) == [None, None]
    assert told(1) == [None, ["slices/1"]]
    assert told(7) == [["slices/1"], ["slices/0"]]  # The segment names only ten.
    stage.farm.losses.found(home, [], [])
    assert told(7) == [None, None]
