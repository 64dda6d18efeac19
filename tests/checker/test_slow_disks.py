from tests.known_issues import test_long_runs as long_runs

pytestmark = long_runs.pytestmark


def test_a_rush_onto_slow_disks_delays_no_earlier_scan(tmp_path):
    long_runs.need_cgroups()
    assert not long_runs.broken_promises(tmp_path, "overload", "--scarce", "disk")


def test_stores_with_far_less_than_a_core_make_no_scan_late(tmp_path):
    long_runs.need_cgroups()
    assert not long_runs.broken_promises(tmp_path, "overload", "--scarce", "stores")
