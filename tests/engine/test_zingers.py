import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.scenes import Scene
from experiments.rings import sinogram_of, slice_of
from slicefarm.sources.files import Choices, open_scan
from tests.engine.scans import frames_of, slices_of


def with_zingers(lines, open_beam, width=1):
    random, lines = np.random.default_rng(width), lines.copy()
    for line in lines.reshape(-1, lines.shape[-1])[::3]:
        line[(first := random.integers(len(line))) : first + width] += lines.dtype.type(
            open_beam * random.uniform(0.3, 3)
        )
    return lines


@pytest.mark.parametrize("width", [1, 2, 3])
@pytest.mark.parametrize("recipe", [{}, {"paganin": 5, "energy_kev": 20, "distance_mm": 160, "pixel_size_um": 2}])
def test_zingers_leave_next_to_no_trace(width, recipe):
    scene = Scene(rows=2)
    settings, frames = replace(scene.settings, center=scene.center, **recipe), frames_of(scene)
    clean, spoilt = (
        slices_of(settings, frames),
        frames | {"projections": with_zingers(frames["projections"], 5000, width)},
    )
    before, after = (slices_of(replace(settings, remove_zingers=remove), spoilt) - clean for remove in (False, True))
    assert np.linalg.norm(after) < np.linalg.norm(before) / 10


def test_noise_and_narrow_pores_are_no_zingers():
    for scene in (Scene(rows=1, beam=60), Scene(rows=1, beam=50_000, attenuation=3)):
        scene.rods += [(place, 1, 1, 0, -0.1) for place in (40 + 3j, -70j, 5)]
        settings, frames = replace(scene.settings, center=scene.center), frames_of(scene)
        plain = slices_of(settings, frames)
        change = slices_of(replace(settings, remove_zingers=True), frames) - plain
        assert np.linalg.norm(change) < 0.02 * np.linalg.norm(plain)


@pytest.mark.parametrize(("file", "row", "center"), [("tooth/tooth.h5", 0, 296), ("pin/pin.nx", 100, 85.8)])
def test_real_scans_come_out_as_clean_as_with_algotom(shared, file, row, center):
    removal = pytest.importorskip("algotom.prep.removal")
    with open_scan(shared / "data" / file, Choices(center=center)) as scan:
        lines, geometry = sinogram_of(scan, row), (scan.settings.angles_deg, center)
    clean, spoilt = slice_of(lines, *geometry), with_zingers(lines, 1)
    images = slice_of(spoilt, *geometry), slice_of(spoilt, *geometry, remove_zingers=True)
    images += slice_of(removal.remove_zinger(spoilt, 0.1), *geometry), slice_of(lines, *geometry, remove_zingers=True)
    before, ours, theirs, harm = (np.linalg.norm(image - clean) / np.linalg.norm(clean) for image in images)
    assert ours < min(before / 10, 1.5 * theirs) and harm < 0.01


@pytest.mark.parametrize("dtype", ["uint16", "float32"])
def test_the_bytes_depend_on_no_task_chunk_or_thread_and_the_frames_stay_as_they_were(dtype):
    scene = Scene(rows=5, columns=90)
    settings = replace(scene.settings, center=scene.center, remove_zingers=True, dtype=dtype)
    frames = {kind: some.astype(dtype) for kind, some in frames_of(scene).items()}
    frames["projections"], frames["flats"][..., 40] = with_zingers(frames["projections"], 5000, 2), 0
    given, expected = frames["projections"].copy(), slices_of(settings, frames)
    assert slices_of(settings, frames, task_rows=2, chunk=7, threads=3).tobytes() == expected.tobytes()
    assert np.array_equal(frames["projections"], given)
