import time

import numpy as np

from experiments.after_scan.tail import nodes_that_wait
from slicefarm import Client
from slicefarm.model.scan import ScanSettings


def test_nothing_is_leased_or_fetched_until_the_last_frame_is_saved(start_cluster):
    with nodes_that_wait():
        cluster = start_cluster(workers=1)
    settings = ScanSettings(rows=8, columns=16, angles_deg=(0, 60, 120), center=8, flats=0, flat_value=9)
    frame = np.full((8, 16), 5, np.uint16)
    with Client.from_file(cluster) as client:
        client.open("g/scan", settings)
        for index in (0, 1):
            client.put_frame("g/scan", "projections", index, frame)
        time.sleep(1.5)  # Many ticks and heartbeats, in which the usual nodes would have begun.
        [worker] = client.cluster().workers
        assert (worker.leased_rows, worker.fetched_bytes) == (0, 0)
        client.put_frame("g/scan", "projections", 2, frame)
        assert client.wait("g/scan", 60).final_slices == 8
