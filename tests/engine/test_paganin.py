import numpy as np
import pytest
import xxhash
from msgspec.structs import replace

from experiments import phase
from slicefarm import engine
from slicefarm.model.engines import for_engine
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import ScanSettings
from tests.engine.scans import noisy_scan, reader, slices_of
from tests.engine.test_same_bytes import without_cpu_features

OPTICS = {"energy_kev": 20, "distance_mm": 160, "pixel_size_um": 2}


def flaws_of(settings, frames):
    flaws = []
    with engine.Threads(1) as threads:
        list(engine.reconstruct(settings, reader(frames), threads, on_flaws=flaws.append))
    return flaws


@pytest.mark.parametrize(("side", "pixel_size_um"), [(96, 3), (75, 10), (40, 60)])
def test_every_slice_is_within_a_percent_of_a_whole_frame_filter(side, pixel_size_um):
    settings = phase.soft_settings(side, 40, pixel_size_um=pixel_size_um)
    frames = phase.soft_frames(settings, stripes=0.15)
    right = phase.slices_of_filtered(settings, phase.whole_frame(settings, frames["projections"] / frames["flats"]))
    rms, most = phase.errors(slices_of(settings, frames, task_rows=7), right)
    assert rms < 0.003
    assert most < 0.01


def test_narrower_margins_than_the_earlier_engine_s_leave_a_smaller_error():
    settings = phase.soft_settings(96, 40, pixel_size_um=6)
    frames, earlier = phase.soft_frames(settings), for_engine("fourier-9", settings)
    right = phase.slices_of_filtered(settings, phase.whole_frame(settings, frames["projections"] / frames["flats"]))
    assert settings.margin_rows < earlier.margin_rows
    assert phase.errors(slices_of(settings, frames), right)[0] < phase.errors(slices_of(earlier, frames), right)[0]


def test_a_soft_sample_stands_out_of_the_noise_with_its_true_attenuation():
    settings = phase.soft_settings(96, 90, pixel_size_um=3)
    frames = phase.soft_frames(settings)
    assert phase.contrast_to_noise(slices_of(replace(settings, paganin=0), frames)) < 0.5
    assert phase.contrast_to_noise(volume := slices_of(settings, frames)) > 8
    assert volume[48, 36:50, 20:34].mean() == pytest.approx(1e-4, rel=0.1)


@pytest.mark.parametrize("instruction_set", engine.instruction_sets())
@pytest.mark.parametrize(("paganin", "dtype", "columns"), [(1, "uint8", 45), (20, "float32", 2), (500, "uint16", 70)])
@pytest.mark.slow
def test_the_bytes_depend_on_no_task_chunk_thread_or_cpu(instruction_set, paganin, dtype, columns):
    settings, frames = noisy_scan(41, columns, 20, dtype, paganin=paganin, remove_rings=True, tolerance=0, **OPTICS)
    frames["projections"][3], frames["projections"][7, 18:22], frames["flats"][:, 30] = 0, 99, 0
    whole = slices_of(settings, frames).tobytes()
    for rows, chunk, threads in [(1, 20, 1), (5, 1, 2), (17, 7, 3)]:
        cut = slices_of(settings, frames, task_rows=rows, chunk=chunk, threads=threads, instruction_set=instruction_set)
        assert cut.tobytes() == whole


def test_a_half_acquisition_is_filtered_before_it_is_stitched():
    settings = phase.soft_settings(48, 60, pixel_size_um=6)
    settings = replace(settings, angles_deg=tuple(range(0, 360, 6)))
    frames = {kind: some[..., 16:].copy() for kind, some in phase.soft_frames(settings).items()}
    settings = replace(settings, columns=32, center=8)
    right = phase.slices_of_filtered(settings, phase.whole_frame(settings, frames["projections"] / frames["flats"]))
    found = slices_of(settings, frames, task_rows=5, chunk=7)
    assert found.shape[1] > 40
    assert max(phase.errors(found, right)) < 0.01
    assert found.tobytes() == slices_of(settings, frames).tobytes()


def digest(version):
    settings, frames = noisy_scan(20, 101, 9, paganin=20, tolerance=0, **OPTICS)
    frames = {kind: (np.arange(some.size) ** 2 * 7919 % 4001).reshape(some.shape) for kind, some in frames.items()}
    frames = {"darks": frames["darks"] // 16, "flats": frames["flats"] + 3000, "projections": frames["projections"]}
    settings = for_engine(version, replace(settings, angles_deg=tuple(range(0, 180, 20))))
    return xxhash.xxh3_64_hexdigest(slices_of(settings, {k: some.astype("u2") for k, some in frames.items()}).tobytes())


@pytest.mark.parametrize(("version", "pinned"), [("fourier-9", "5dbead93d5c994ae"), ("fourier-10", "a3b1063bd90ca62f")])
def test_the_bytes_are_pinned_whatever_features_numpy_and_libm_use(version, pinned):
    """If they have to change, so must the engine's version."""
    assert (
        digest(version) == without_cpu_features(f"from {__name__} import digest; print(digest({version!r}))") == pinned
    )


def test_a_range_of_rows_and_a_sweep_have_the_bytes_of_the_whole():
    settings, frames = noisy_scan(30, paganin=1, remove_rings=True, **OPTICS)
    whole = slices_of(settings, frames)
    with engine.Threads(2) as threads:
        part = np.array(list(engine.reconstruct(settings, reader(frames), threads, range(12, 15))))
        swept = list(engine.reconstruct_sweep(settings, reader(frames), threads, Sweep(row=4, centers=(9, 21.15))))
    assert part.tobytes() == whole[12:15].tobytes()
    assert swept[1].tobytes() == slices_of(replace(settings, center=21.15), frames)[4].tobytes()


def test_rings_are_removed_although_the_filter_blurs_their_stripes():
    settings = phase.soft_settings(96, 80, pixel_size_um=3)
    frames = phase.soft_frames(settings, beam=40_000)
    clean = slices_of(settings, frames)
    frames["projections"][..., [20, 31, 58, 82]] = frames["projections"][..., [20, 31, 58, 82]] * 0.97
    assert phase.errors(slices_of(settings, frames), clean)[0] > 0.25
    assert phase.errors(slices_of(replace(settings, remove_rings=True), frames), clean)[0] < 0.08


def test_frames_are_judged_and_mended_as_without_it_and_lost_rows_leave_no_mark_on_others():
    settings = phase.soft_settings(64, 80, pixel_size_um=6)
    clean = phase.soft_frames(settings, beam=40_000)
    frames = {kind: some.copy() for kind, some in clean.items()}
    frames["projections"][5], frames["projections"][70:73, 20:24], frames["projections"][:, 40, 9] = 0, 0, 65535
    frames["flats"][:, 50] = 0
    flaws = flaws_of(settings, frames)
    assert flaws == flaws_of(replace(settings, paganin=None), frames)
    assert [some.frames for some in flaws[21].left_out] == [[5, 70, 71, 72]]
    beside = [19, 24, 49, 51]
    assert phase.errors(slices_of(settings, frames)[beside], slices_of(settings, clean)[beside])[0] < 0.2


@pytest.mark.parametrize(
    ("settings", "named"),
    [
        ({"energy_kev": 20}, "needs distance_mm and pixel_size_um. .* --distance-mm, --pixel-size-um"),
        (OPTICS | {"energy_kev": 20_000}, "energy_kev is 20000"),
        (OPTICS | {"pixel_size_um": 2e-6}, "width in pixels"),
        (OPTICS | {"paganin": float("nan")}, "paganin is nan"),
    ],
)
def test_missing_and_absurd_optics_are_refused_by_name(settings, named):
    with pytest.raises(Problem, match=named):
        noisy_scan(**{"paganin": 100} | settings)


@pytest.mark.parametrize("values", [(1, 10, 50), (10, 100, 300), (50, 10, 1)])
def test_a_sweep_reads_enough_rows_for_an_earlier_engine_too(values):
    """An ended scan's settings name no engine, and its re-run may get `fourier-9` until an upgrade is finalised."""
    optics = {"energy_kev": 20, "distance_mm": 50, "pixel_size_um": 5}
    settings = ScanSettings(rows=48, columns=64, angles_deg=range(180), flats=2, center=32, **optics)
    sweep = Sweep(row=24, setting="paganin", values=values)
    read = for_engine("fourier-9", sweep.applied_to(settings))
    assert read.phase_rows == max(sweep.at(read, value).phase_rows for value in values)
