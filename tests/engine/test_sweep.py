import numpy as np
import pytest
from msgspec.structs import replace

from slicefarm.engine import RunningSum, Threads, instruction_sets, reconstruct_sweep, reference, sum_bytes
from slicefarm.engine.sweeps import Sums
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Flaws, Sweep
from slicefarm.model.scan import FRAME_KINDS
from tests.engine.scans import noisy_scan, reader, slices_of

CENTERS = (0.0, 69.0, *np.arange(30, 40, 0.5).tolist(), 33.3)


def one_by_one(settings, frames, row):
    return [slices_of(replace(settings, center=center), frames)[row].tobytes() for center in CENTERS]


@pytest.mark.parametrize("instruction_set", instruction_sets())
@pytest.mark.parametrize("remove_rings", [False, True])
@pytest.mark.parametrize("angles", [37, 300], ids=["sparse", "full turn"])
def test_each_slice_of_a_sweep_has_the_bytes_of_an_ordinary_slice(instruction_set, remove_rings, angles):
    settings, frames = noisy_scan(1, 70, angles, remove_rings=remove_rings, center=None, slice_width=96)
    frames["flats"][..., 9], frames["projections"][:4, :, 20] = 0, 0
    with Threads(3, instruction_set) as threads:
        sweep = RunningSum(settings, 1, threads, centers=CENTERS)
        for kind in FRAME_KINDS:
            for part in np.array_split(frames[kind], 5):
                sweep.add(kind, part)
        assert sweep.projections == angles
        assert [sweep.slice(k).tobytes() for k in range(len(CENTERS))] == one_by_one(settings, frames, 0)
        assert {sweep.flaws(k) for k in range(len(CENTERS))} == {Flaws(1, 4)}


def test_a_long_sweep_runs_in_batches_and_reads_its_row_once(monkeypatch):
    settings, frames = noisy_scan(3, 70, slice_width=70)
    monkeypatch.setattr(reference, "SUM_BYTES", sum_bytes(settings, 5))
    reads, flaws = [], []

    def read_band(*band):
        reads.append(band)
        return reader(frames)(*band)

    with Threads(2) as threads:
        images = list(reconstruct_sweep(settings, read_band, threads, Sweep(row=2, centers=CENTERS), flaws.append))
    assert [image.tobytes() for image in images] == one_by_one(settings, frames, 2)
    assert (len(reads), len(flaws)) == (3, len(CENTERS))


@pytest.mark.parametrize(
    ("row", "centers"), [(3, (20,)), (-1, (20,)), (0, ()), (0, (20,) * 9999 + (45,)), (0, (np.nan,))]
)
def test_a_sweep_off_the_detector_is_refused_before_anything_is_read(row, centers):
    with Threads(1) as threads, pytest.raises(Problem, match="from 0 to"):
        next(reconstruct_sweep(noisy_scan(rows=3)[0], None, threads, Sweep(row=row, centers=centers)))


def test_a_share_of_a_sweep_takes_the_rows_that_its_widest_value_needs():
    settings, frames = noisy_scan(64, 45, energy_kev=20.0, distance_mm=50.0, pixel_size_um=5.0, paganin=1.0)
    sweep = Sweep(row=32, setting="paganin", values=(1, 500))
    widest = sweep.applied_to(settings)
    band = widest.with_margins(range(32, 33))
    assert settings.margin_rows < widest.margin_rows
    with Threads(1) as threads:
        narrow = Sums(widest, range(1), threads, sweep)
        for kind in FRAME_KINDS:
            narrow.add(kind, frames[kind][:, band.start : band.stop])
        assert narrow.close(0).final.image.tobytes() == slices_of(settings, frames)[32].tobytes()
