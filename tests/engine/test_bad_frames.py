"""Bad frames are left out and listed, with the same bytes in any task, and good scans lose none."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.good_scans import GOOD_SCANS, good_scan
from benchmarks.scenes import Scene, turn
from slicefarm.engine import RunningSum, Threads, find_center, instruction_sets
from slicefarm.model.flaws import total_flaws
from slicefarm.model.recipe import Flaws, LeftOut, Origin, Rerun, warnings_about
from slicefarm.model.scan import FRAME_KINDS
from tests.engine.scans import frames_of, reader, slices_of
from tests.engine.test_bad_pixels import distance, result

ANGLES = 240


def scan(dtype="uint16", **changes):
    scene = Scene(
        **{"rows": 1, "columns": 160, "beam": 20_000, "grains": 10, "angles_deg": turn(180, ANGLES)} | changes
    )
    frames = {kind: stack.astype(dtype) for kind, stack in frames_of(scene).items()}
    return replace(scene.settings, center=scene.center, dtype=dtype, tolerance=0), frames


def dimmed(frames, share):
    return np.random.default_rng(1).normal(100 + (frames - 100.0).clip(0) * share, 2).round()


def spoil(frames, kind, numbers, how):
    stand_in = {
        "dark": lambda: dimmed(frames[kind][numbers], 0),
        "dim": lambda: dimmed(frames[kind][numbers], 0.05),
        "flat": lambda: frames["flats"][np.arange(len(numbers)) % 10],
        "glimmer": lambda: dimmed(frames["flats"][: len(numbers)], 0.03),
        "sample": lambda: frames["projections"][: len(numbers)],
        "brighter sample": lambda: dimmed(frames["projections"][: len(numbers)], 1.15),
    }
    frames[kind][numbers] = stand_in[how]() if how in stand_in else how


def listed(flaws):
    return [(some.kind, some.reason, some.frames) for some in total_flaws(flaws).left_out]


@pytest.mark.parametrize(
    "numbers",
    [[0, 1, 2], [*range(30, 35)], [*range(61, 67)], [100, 102, 150], [*range(207, 213)], [237, 238, 239]],
    ids=lambda numbers: f"from {numbers[0]}",
)
@pytest.mark.parametrize(
    ("dtype", "how", "reason"),
    [
        ("uint16", "dark", "no_beam"),
        ("uint16", "dim", "no_beam"),
        ("uint16", "flat", "no_sample"),
        ("uint16", 0, "fill"),
        ("uint16", 4095, "fill"),
        ("uint16", 65535, "fill"),
        ("uint32", 2**32 - 1, "fill"),
        ("float32", np.nan, "fill"),
    ],
)
def test_bad_projections_give_the_slice_of_a_scan_without_them(numbers, dtype, how, reason):
    settings, frames = scan(dtype)
    spoil(frames, "projections", numbers, how)
    image, flaws = result(settings, frames)
    assert listed(flaws) == [("projections", reason, numbers)]
    assert (flaws[0].mended_samples, flaws[0].saturated_pixels) == (0, 0)
    assert distance(image, result(replace(settings, skip_projections=tuple(numbers)), frames)[0]) < 1e-5


@pytest.mark.parametrize(("how", "reason"), [("dark", "no_beam"), (0, "fill"), (65535, "fill")])
@pytest.mark.parametrize("numbers", [range(50), range(90), range(150, ANGLES)], ids=str)
def test_a_long_run_of_bad_projections_is_a_missing_wedge(numbers, how, reason):
    settings, frames = scan()
    spoil(frames, "projections", numbers, how)
    image, flaws = result(settings, frames)
    assert listed(flaws) == [("projections", reason, list(numbers))]
    assert "miss a wedge" in warnings_about(settings, None, flaws[0], 1)[0]
    assert distance(image, result(replace(settings, skip_projections=tuple(numbers)), frames)[0]) < 1e-5


def test_a_post_that_enters_late_in_the_opening_costs_a_light_sample_no_other_projection():
    settings, frames = scan(attenuation=0.1)
    frames["projections"][50:75, :, :50] = dimmed(frames["projections"][50:75, :, :50], 0.1)
    assert listed(result(settings, frames)[1]) == [("projections", "no_beam", list(range(50, 75)))]


def test_a_beam_that_fades_slowly_loses_the_projections_that_have_none():
    settings, frames = scan()
    frames["projections"][150:] = dimmed(frames["projections"][150:], 0.8 ** np.arange(90)[:, None, None])
    [(_, reason, numbers)] = listed(result(settings, frames)[1])
    assert reason == "no_beam"
    assert set(range(200, ANGLES)) <= set(numbers) <= set(range(170, ANGLES))


@pytest.mark.parametrize(
    "changes",
    [
        {"angles_deg": np.arange(ANGLES) * 111.246},
        {"angles_deg": np.r_[turn(180, 120), turn(180, 120, 0.75)]},
        {"angles_deg": turn(360, 480)},
        {"angles_deg": turn(360, 480), "axis": 0.35},
        {"radius": 0.9, "grains": 60},
        {"attenuation": 5},
        {"beam": 200},
    ],
    ids=["golden", "interlaced", "full turn", "off centre", "wide", "dense", "noisy"],
)
def test_any_kind_of_scan_does_nearly_as_well_as_if_its_bad_projections_were_skipped(changes):
    settings, frames = scan(**changes)
    clean, _ = result(settings, frames)
    dark, flat = [70, 71, 72, settings.angles - 40], [5, 130]
    spoil(frames, "projections", dark, "dark")
    spoil(frames, "projections", flat, "flat")
    image, flaws = result(settings, frames)
    assert listed(flaws) == [("projections", "no_beam", dark), ("projections", "no_sample", flat)]
    skipped, _ = result(replace(settings, skip_projections=(*dark, *flat)), frames)
    assert distance(image, clean) < 1.5 * distance(skipped, clean) + 0.01


@pytest.mark.parametrize(
    ("kind", "numbers", "how", "reason", "changes"),
    [
        ("darks", [0], "flat", "lit", {}),
        ("darks", [0, 1, 4], "flat", "lit", {}),
        ("darks", [2], "glimmer", "lit", {}),
        ("darks", [2], "sample", "lit", {}),
        ("darks", [1, 2], 0, "fill", {}),
        ("darks", [1], 65535, "fill", {}),
        ("darks", [1], np.nan, "fill", {"dtype": "float32"}),
        ("flats", [0], "dark", "no_beam", {}),
        ("flats", [3], 0, "fill", {}),
        ("flats", [3], 65535, "fill", {}),
        ("flats", [3], np.nan, "fill", {"dtype": "float32"}),
        ("flats", [5, 6, 7, 8, 9], "sample", "sample", {}),
        ("flats", [*range(8)], "sample", "sample", {}),
        ("flats", [9], "sample", "sample", {"radius": 0.6}),
        ("flats", [9], "sample", "sample", {"beam": 400}),
        ("flats", [9], "sample", "sample", {"radius": 1.2, "grains": 0, "off_axis": 0}),
        ("flats", [9], "sample", "sample", {"radius": 0.1, "attenuation": 0.15}),
        ("flats", [8, 9], "brighter sample", "sample", {"radius": 0.08, "attenuation": 0.5}),
    ],
)
def test_bad_darks_and_flats_give_the_bytes_of_a_scan_without_them(kind, numbers, how, reason, changes):
    settings, frames = scan(**changes)
    spoil(frames, kind, numbers, how)
    image, flaws = result(settings, frames)
    assert listed(flaws) == [(kind, reason, numbers)]
    assert image.tobytes() == result(replace(settings, **{f"skip_{kind}": tuple(numbers)}), frames)[0].tobytes()


def spoilt_in_many_ways(**changes):
    """No two rows have the same bad frames."""
    settings, frames = scan(rows=6, columns=64, **changes)
    rows = [{kind: stack[:, row : row + 1] for kind, stack in frames.items()} for row in range(6)]
    spoil(rows[0], "projections", [*range(80), 200], "dark")
    spoil(rows[1], "projections", [0, 63, 64, 209, 210], "flat")
    spoil(rows[2], "projections", [*range(1, ANGLES, 3)], 0)
    spoil(rows[3], "projections", [*range(220)], 65535)
    spoil(rows[4], "flats", [1], "sample")
    spoil(rows[4], "darks", [1], "flat")
    return settings, frames


@pytest.mark.parametrize("remove_rings", [False, True])
@pytest.mark.parametrize("angles_deg", [turn(180, ANGLES), np.arange(ANGLES) * 111.246], ids=["even", "golden"])
def test_the_bytes_depend_on_no_task_chunk_thread_or_cpu(angles_deg, remove_rings):
    settings, frames = spoilt_in_many_ways(angles_deg=angles_deg)
    settings = replace(settings, remove_rings=remove_rings)
    expected = slices_of(settings, frames).tobytes()
    for task_rows, chunk, threads, name in zip([1, 4, 6], [1, 7, 64], [1, 3, 2], 3 * instruction_sets(), strict=False):
        found = slices_of(settings, frames, task_rows=task_rows, chunk=chunk, threads=threads, instruction_set=name)
        assert found.tobytes() == expected


def test_a_sweep_leaves_out_the_same_frames():
    settings, frames = spoilt_in_many_ways(angles_deg=turn(300, ANGLES))
    settings, centers = replace(settings, slice_width=80), [24.0, 31.5, 40.0]
    with Threads(2) as threads:
        sweep = RunningSum(settings, 1, threads, centers=centers)
        for kind in FRAME_KINDS:
            sweep.add(kind, frames[kind][:, 1:2])
    for index, center in enumerate(centers):
        images, flaws = result(replace(settings, center=center), frames)
        assert (sweep.slice(index).tobytes(), sweep.flaws(index)) == (images[1].tobytes(), flaws[1])


def test_ring_removal_learns_nothing_from_bad_projections():
    settings, frames = scan(stripes=0.01)
    settings = replace(settings, remove_rings=True)
    clean, _ = result(settings, frames)
    spoil(frames, "projections", [*range(3, ANGLES, 20)], "dark")
    assert distance(result(settings, frames)[0], clean) < 0.04


def test_a_preview_makes_up_for_the_projections_that_it_does_without():
    settings, frames = scan(grains=0, off_axis=0)
    spoil(frames, "projections", range(70, 100), "dark")
    with Threads(1) as threads:
        running = RunningSum(settings, 1, threads)
        for kind in FRAME_KINDS:
            running.add(kind, frames[kind][:120])
    assert running.slice(0)[70:90, 70:90].mean() == pytest.approx(1 / (0.66 * 160), rel=0.02)


def test_bad_frames_are_kept_on_request():
    settings, frames = spoilt_in_many_ways()
    assert listed(result(replace(settings, keep_bad_frames=True), frames)[1]) == []


def test_warnings_call_frames_by_the_numbers_that_the_user_knows():
    settings, frames = scan(rows=2)
    spoil(frames, "projections", range(70, 75), "dark")
    frames["darks"][3, 0] = frames["flats"][0, 0]
    settings = replace(settings, skip_projections=(0, 1, 72), skip_darks=(0,))
    flaws = total_flaws(result(settings, frames)[1])
    assert warnings_about(settings, None, flaws, 2) == [
        "Counting from 0, dark 3 was left out of 1 of 2 slices for being lit, unlike the other darks.",
        "Counting from 0, projections 70 to 71, 73 to 74 were left out for having no or almost no beam.",
    ]
    origin = Origin(scan="g/a", scan_id="1", rows=2, asked=Rerun(), missing_frames={"projections": [3, 71]})
    assert "projections 70, 72 to 73 were" in LeftOut("projections", "fill", ((69, 71),)).sentence(1, origin)


@pytest.mark.parametrize("name", GOOD_SCANS)
def test_a_good_scan_loses_no_frame(name):
    flaws = total_flaws(result(*good_scan(name, seed=0, rows=4))[1])
    assert (flaws.left_out, flaws.saturated_pixels) == ((), 0)


@pytest.mark.parametrize(
    ("ceiling", "beam", "declared"),
    [(4095, 4200, None), (4095, 6000, None), (16_383, 16_500, None), (50_000, 52_000, None), (3000, 3100, 3000)],
)
def test_a_detector_that_clips_below_its_types_maximum_is_named(ceiling, beam, declared):
    settings, frames = scan(beam=beam)
    clipped = {kind: np.minimum(stack, ceiling) for kind, stack in frames.items()}
    _, [flaws] = result(replace(settings, saturation_value=declared), clipped)
    assert (flaws.left_out, flaws.saturated_pixels > 0.4 * settings.columns) == ((), True)
    assert "saturates" in warnings_about(settings, None, flaws, 1)[0]


@pytest.mark.parametrize(("dtype", "unit"), [("float32", 5000), ("uint8", 25)])
def test_clipping_is_named_in_small_numbers_too(dtype, unit):
    settings, frames = scan(beam=4200)
    clipped = {kind: (np.minimum(stack, 4200) / unit).astype(dtype) for kind, stack in frames.items()}
    assert result(replace(settings, dtype=dtype), clipped)[1][0].saturated_pixels > 0.4 * settings.columns


def test_a_beam_that_rises_to_the_full_scale_after_the_flats_is_named():
    settings, frames = scan(beam=3400)
    frames["projections"][100:] = np.minimum(dimmed(frames["projections"][100:], 1.3), 4095)
    assert result(settings, frames)[1][0].saturated_pixels > 0.2 * settings.columns


@pytest.mark.parametrize("size", [2, 4])
@pytest.mark.parametrize("kind", ["flats", "projections"])
def test_binning_does_not_hide_a_full_scale(kind, size):
    settings, frames = scan(beam=3400, rows=8)
    binned = replace(settings, bin=size)
    assert not any(flaws.saturated_pixels for flaws in result(binned, frames)[1])
    frames[kind][:] = np.minimum(dimmed(frames[kind], 1.3), 4095)
    assert all(0.2 < flaws.saturated_pixels * size / settings.columns <= 1 for flaws in result(binned, frames)[1])


def test_counts_from_the_saturation_value_up_are_filled():
    settings, frames = scan(beam=5000)
    clean, _ = result(settings, frames)
    frames["projections"][::2, :, 80] = 12_001
    image, flaws = result(replace(settings, saturation_value=12_000), frames)
    assert flaws == [Flaws(mended_samples=ANGLES // 2)]
    assert distance(image, clean) < 0.025


@pytest.mark.parametrize("how", ["dark", "flat", 65535])
@pytest.mark.parametrize("numbers", [[0], [*range(5)], [ANGLES - 2, ANGLES - 1]], ids=str)
def test_the_centre_is_found_without_the_bad_projections(numbers, how):
    settings, frames = scan(rows=4)
    spoil(frames, "projections", numbers, how)
    search = find_center(replace(settings, center=None), reader(frames))
    assert search == find_center(replace(settings, center=None, skip_projections=tuple(numbers)), reader(frames))
    assert (search.center, search.doubt) == (pytest.approx(settings.center, abs=0.6), None)
