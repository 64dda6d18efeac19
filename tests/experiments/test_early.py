import json
import os
import signal

import numpy as np
import pytest

from experiments.early.tail import Cluster, times_logged
from experiments.early.tiles import MismatchError, Receiver, Sender, tile_step
from experiments.early.worker import FINISHED, SENT
from slicefarm import Client
from slicefarm.blobs.slices import pack_slice
from slicefarm.engine import RunningSum, Threads, reconstruct
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
from tests.waiting import eventually


@pytest.mark.parametrize("blank_frames", [[], [100]])
def test_tiles_sent_during_the_scan_give_the_ordinary_slice_byte_for_byte(blank_frames):
    """The neighbours of a blank frame take its weight at the end, which changes tiles that were sent long before."""
    settings = synthetic_settings(1, 768, 300)
    scan, receiver, early = SyntheticScan(settings, 3), Receiver(settings.columns), []
    frames = scan.read_band("projections", range(300), range(1))
    frames[blank_frames] = 0
    with Threads(1) as threads:
        running = RunningSum(settings, 1, threads)
        for kind in ("darks", "flats"):
            running.add(kind, scan.read_band(kind, range(settings.count(kind)), range(1)))
        running.add("projections", frames[:70])
        sender = Sender(settings, running, 0, tile_step(settings, running, 0))
        assert sender.finished_tiles(70)
        for chunk in np.split(frames[70:], 23):
            early += (tiles := sender.finished_tiles(running.projections))
            receiver.take(sender.batches(tiles))
            running.add("projections", chunk)
        assert set(early).isdisjoint(sender.late_tiles()) == (not blank_frames)
        ending, ordinary = sender.ending(), pack_slice("slices.0", *running.final(0))

    assert receiver.finish(0, ending) == ordinary
    assert len(ending.corrections) + sum(len(batch.blob) for batch in ending.batches) < 0.8 * len(ordinary.blob)
    with pytest.raises(MismatchError):
        Receiver(settings.columns).finish(0, ending)  # It has restarted, and lost the early tiles.


def test_rows_of_a_killed_finisher_go_the_ordinary_way_and_the_others_do_not(tmp_path):
    settings = synthetic_settings(8, 512, 100, flats=0, darks=0)
    scan = SyntheticScan(settings, 4)
    frames = scan.read_band("projections", range(100), range(8))
    setup = Cluster(route="sums", tier_nodes=2, workers=1, worker_cores=1, stores=2, link_mb_s=100, data_in=tmp_path)
    with setup.running(None) as cluster, Client.from_file(cluster) as client, Threads(1) as threads:
        client.open("g/scan", settings)
        for index, frame in enumerate(frames[:-1]):
            client.put_frame("g/scan", "projections", index, frame)
        eventually(lambda: times_logged(cluster, SENT) == 8)
        [pid] = [node["pid"] for node in json.loads(cluster.read_bytes())["nodes"] if node["name"] == "tier-0"]
        os.kill(pid, signal.SIGKILL)
        client.put_frame("g/scan", "projections", 99, frames[-1])
        client.wait("g/scan", 60)
        for row, expected in enumerate(reconstruct(settings, scan.read_band, threads)):
            assert client.slice("g/scan", row).tobytes() == expected.tobytes()
        assert times_logged(cluster, FINISHED) == 4
