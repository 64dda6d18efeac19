import os

from tests.known_issues import test_long_runs as long_runs
from tests.known_issues.running import run

pytestmark = long_runs.pytestmark


def test_twenty_workers_on_two_cores_repeat_few_rows_of_a_series(shared):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:2])
    try:
        run(shared / "bugs/admission/series_backlog_is_backed_up.py")
    finally:
        os.sched_setaffinity(0, cores)
