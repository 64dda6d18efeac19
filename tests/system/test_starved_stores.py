from tests.known_issues import test_long_runs as long_runs

pytestmark = long_runs.pytestmark


def test_eight_readers_who_never_pause_delay_no_sender_with_one_connection(start_farm):
    assert long_runs.lag_beside_readers_s(start_farm, readers=8) < 2
