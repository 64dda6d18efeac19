import numpy as np
import pytest

from experiments.early.tiles import MismatchError, Receiver, Sender, tile_step
from slicefarm.blobs.slices import pack_slice
from slicefarm.engine import RunningSum, Threads
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings


@pytest.mark.parametrize("blank_frames", [[], [100]])
@pytest.mark.parametrize("rounding", [{"tolerance": 1e-4}, {}], ids=str)
def test_tiles_sent_during_the_scan_give_the_ordinary_slice_byte_for_byte(blank_frames, rounding):
    """The neighbours of a blank frame take its weight at the end, which changes tiles that were sent long before."""
    settings = synthetic_settings(1, 768, 300).changed(rounding)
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
    if rounding:  # The tiles' step goes by the tolerance, so they save little of a slice that follows its noise.
        assert len(ending.corrections) + sum(len(batch.blob) for batch in ending.batches) < 0.8 * len(ordinary.blob)
    with pytest.raises(MismatchError):
        Receiver(settings.columns).finish(0, ending)  # It has restarted, and lost the early tiles.
