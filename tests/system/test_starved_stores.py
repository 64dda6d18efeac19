import pytest

from tests.known_issues import test_long_runs as long_runs

pytestmark = long_runs.pytestmark


@pytest.mark.parametrize("readers", [8, 48])
def test_readers_who_never_pause_delay_no_sender_with_one_connection(start_farm, readers):
    assert long_runs.lag_beside_readers_s(start_farm, readers) < 2
