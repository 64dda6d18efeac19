import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from benchmarks.scenes import AWKWARD, HOPELESS, Scene, turn
from slicefarm.engine import check_geometry, find_center
from slicefarm.engine.check import check_scan, report_of
from slicefarm.model.errors import Problem
from slicefarm.model.scan import BLOCK_ROWS, FRAME_KINDS, PIXEL_BYTES, ScanSettings
from tests.engine.scans import frames_of, grid, reader, scan_of, slices_of, true_slice

GAPPY = tuple(np.delete(turn(360, 800), [*range(100, 104), *np.random.default_rng(0).choice(800, 40)]).tolist())
UNEVEN = tuple(np.random.default_rng(0).uniform(0, 360, 1200).tolist())


def search_in(scene):
    return find_center(scene.settings, scene.read_band)


@pytest.mark.parametrize("name", AWKWARD)
def test_the_centre_is_found_within_half_a_column(name):
    """The frames are made first, since a scene's noise would otherwise depend on which of them the search reads."""
    scene = Scene(seed=101, **AWKWARD[name])
    search = find_center(scene.settings, reader(frames_of(scene)))
    assert search.center == pytest.approx(scene.center, abs=0.5)
    assert search.doubt is None or scene.columns < 32


@pytest.mark.parametrize("name", HOPELESS)
def test_with_nothing_to_go_by_the_middle_is_used_and_said_so(name):
    search = search_in(Scene(seed=101, **HOPELESS[name]))
    assert (search.center, search.by_row) == (199.5, {})
    assert "No centre was found" in search.doubt


@pytest.mark.parametrize(
    ("changes", "complaint"),
    [
        ({"tilt": 6, "rows": 128}, "tilted"),
        ({"angles_deg": turn(172, 300), "radius": 0.52}, "9 degrees from being opposite"),
        ({"attenuation": 0.01}, "noise"),
    ],
)
def test_a_shaky_centre_comes_with_the_reason(changes, complaint):
    scene = Scene(seed=101, **changes)
    search = search_in(scene)
    assert search.center == pytest.approx(scene.center, abs=3)
    assert complaint in search.doubt


@pytest.mark.parametrize("short_deg", [2, 4, 12])
@pytest.mark.parametrize("seed", range(3))
def test_a_half_turn_that_stops_short_gets_the_centre_that_the_check_reports(short_deg, seed):
    scene = Scene(seed, 8, 200, turn(180 - short_deg, 180), radius=0.15, off_axis=0.2, grains=seed * 5, beam=30_000)
    search = search_in(scene)
    assert (search.center, search.doubt) == (pytest.approx(scene.center, abs=0.15), None)
    checked = report_of(check_scan(scene.settings, scene.read_band), replace(scene.settings, center=search.center))
    assert (checked.center, checked.findings) == (pytest.approx(search.center, abs=0.15), [])


@pytest.mark.parametrize("seed", range(3))
def test_a_wide_sample_is_followed_across_a_few_missing_degrees(seed):
    scene = Scene(seed, 8, 200, turn(177, 177), radius=0.9, grains=120, beam=30_000)
    assert search_in(scene).center == pytest.approx(scene.center, abs=0.5)


def test_a_sample_between_the_first_rows_searched_is_still_found():
    scene = Scene(rows=1024, columns=100, angles_deg=turn(180, 100), height=(0.5, 0.52))
    assert search_in(scene).center == pytest.approx(scene.center, abs=0.5)


def test_bad_pixels_do_not_attract_the_search():
    scene = Scene(attenuation=0.2)
    frames = frames_of(scene)
    frames["projections"][:, :, 100], frames["projections"][:, :, 150:152] = 0, 40_000
    for stack in frames.values():
        stack[:, :, 300:312] = 65535
    assert find_center(scene.settings, reader(frames)).center == pytest.approx(scene.center, abs=0.5)


@pytest.mark.parametrize("degrees", [180, 360])
def test_even_an_empty_kestrel_scan_is_searched_in_few_small_aligned_reads(degrees):
    scan = ScanSettings(rows=2048, columns=2048, angles_deg=tuple(turn(degrees, 3000).tolist()), flats=20, darks=10)
    sizes = []

    def read_band(kind, frames, rows):
        assert list(frames) == sorted(set(frames))
        assert (rows.start % BLOCK_ROWS, len(rows)) == (0, BLOCK_ROWS)
        sizes.append(len(frames) * len(rows) * scan.row_bytes)
        return np.full((len(frames), len(rows), 2048), 100 if kind == "darks" else 5000, np.uint16)

    assert find_center(scan, read_band).doubt
    assert len(sizes) <= 120
    assert sum(sizes) < 150e6


@settings(deadline=None, max_examples=200)
@given(st.data())
def test_any_scan_gets_a_centre_on_the_detector_or_a_refusal(data):
    angles = st.floats(-720, 720) | st.sampled_from([0.0, 90.0, 180.0, 360.0, -1e-20, 179.99995, 1e6])
    scan = ScanSettings(
        rows=data.draw(st.integers(1, 20)),
        columns=data.draw(st.integers(2, 70)),
        angles_deg=tuple(data.draw(st.lists(angles, min_size=1, max_size=40, unique=True))),
        darks=data.draw(st.integers(0, 3)),
        dtype=data.draw(st.sampled_from(list(PIXEL_BYTES))),
        **data.draw(st.sampled_from([{"flats": 1}, {"flats": 6}, {"flats": 0, "flat_value": 200}])),
    )
    random = np.random.default_rng(data.draw(st.integers(0, 1000)))
    frames = {
        kind: np.frombuffer(random.bytes(scan.count(kind) * scan.frame_bytes), scan.dtype).reshape(
            -1, scan.rows, scan.columns
        )
        for kind in FRAME_KINDS
    }
    try:
        search = find_center(scan, reader(frames))
    except Problem as refusal:
        assert refusal.code == "offset_axis"
    else:
        assert 0 <= search.center <= scan.columns - 1


def test_a_half_acquisition_with_no_overlap_to_match_is_refused():
    with pytest.raises(Problem, match="one side of the detector only"):
        search_in(Scene(angles_deg=turn(360, 600), axis=0, radius=0.8, grains=0, off_axis=0))


def test_half_a_turn_may_have_its_axis_anywhere():
    check_geometry(replace(Scene().settings, center=3.0))


@pytest.mark.parametrize("axis", [0.27, 0.35, 0.46, 0.49, 0.5, 0.6, 0.73])
@pytest.mark.parametrize(
    ("angles_deg", "error"),
    [(turn(360, 800), 0.02), (turn(360, 801), 0.02), (turn(360, 801, True), 0.02), (GAPPY, 0.025), (UNEVEN, 0.025)],
    ids=["even", "odd", "both ends", "gappy", "uneven"],
)
def test_a_full_turn_is_true_even_where_only_one_side_sees_the_sample(axis, angles_deg, error):
    scene = Scene(rows=1, columns=200, angles_deg=angles_deg, axis=axis, radius=0.44, off_axis=0.03)
    image = slices_of(*scan_of(scene.line_integrals(range(len(angles_deg)), scene.center), angles_deg, scene.center))[0]
    truth, inside = true_slice(scene, len(image)), np.hypot(*grid(len(image))) <= 100
    assert np.linalg.norm((image - truth)[inside]) < error * np.linalg.norm(truth)


@pytest.mark.parametrize(
    ("degrees", "bad"), [(180, np.s_[:4]), (180, np.s_[:60]), (180, np.s_[::9]), (360, np.s_[-40:])], ids=str
)
@pytest.mark.parametrize("stand_in", ["darks", "flats"])
def test_bad_projections_in_any_number_or_rhythm_do_not_move_the_centre(degrees, bad, stand_in):
    scene = Scene(3, 8, 200, turn(degrees, 181), radius=0.15, off_axis=0.2, grains=8, beam=30_000)
    frames = frames_of(scene)
    frames["projections"][bad] = frames[stand_in][0]
    assert find_center(scene.settings, reader(frames)).center == pytest.approx(scene.center, abs=0.2)
