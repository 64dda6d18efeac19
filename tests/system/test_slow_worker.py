"""A worker under a noisy neighbour costs no deadline. It needs free cores, so only a long run fails for it."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

import pytest

from tests.known_issues.expecting import the_bug
from tests.known_issues.running import BugShows
from tests.system.scans import random_scan

pytestmark = [
    pytest.mark.slow,
    pytest.mark.xfail(not os.environ.get("SLICEFARM_LONG"), reason="Busy cores", strict=False, raises=BugShows),
]
FPS, DEADLINE_S = 30, 15


def tail_s(farm, scan):
    began_s = time.monotonic()

    def send(place, slot):
        time.sleep(max(0, began_s + place / FPS - time.monotonic()))
        assert farm.put(scan, *slot).ok

    with ThreadPoolExecutor(6) as senders:
        list(senders.map(send, range(len(scan.slots)), scan.slots))
    saved_s = time.monotonic()
    farm.wait(scan)
    return time.monotonic() - saved_s


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_scan_keeps_its_deadline_if_its_busiest_worker_runs_a_third_of_the_time(start_farm, is_killed):
    farm = start_farm(workers=3, worker_cores=1, stores=3, gups=0.02, capacities=None)
    scan = random_scan(rows=39, columns=256, angles=300, darks=0, fps=FPS, deadline_s=DEADLINE_S, flats_last=False)
    farm.open(scan)
    with ThreadPoolExecutor(1) as pool:
        playing = pool.submit(tail_s, farm, scan)
        time.sleep(1)
        busiest = max(farm.cluster()["workers"], key=lambda worker: worker["leased_rows"])["name"]
        if is_killed:
            farm.kill(busiest)
        while not (is_killed or playing.done()):
            farm.signal(busiest, SIGSTOP)
            time.sleep(0.2)
            farm.signal(busiest, SIGCONT)
            time.sleep(0.1)
    print(f"The tail was {playing.result():.1f} s.")
    farm.check(scan)
    with the_bug():
        assert playing.result() <= DEADLINE_S
