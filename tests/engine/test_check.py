"""The consistency check finds each kind of fault, places the axis, and says nothing about good scans."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from experiments.checks.awkward import AWKWARD, dense_in_a_swaying_beam, porous
from experiments.checks.mixups import Case
from experiments.checks.scans import FAULTY, GOOD, TROUBLED, Made, random_scan
from slicefarm import engine
from slicefarm.engine.check import Sinogram, check_scan, examine, listing_frames, report_of, supported_angles
from slicefarm.model.flaws import total_flaws
from slicefarm.model.recipe import Flaws, Origin, Rerun
from slicefarm.model.report import checked_rows
from slicefarm.model.scan import ScanSettings
from slicefarm.sources.files import Choices, open_scan
from slicefarm.sources.synthetic import SyntheticScan, as_half_acquisition, synthetic_settings
from tests.engine.scans import reader

SCAN = random_scan(0)


def report(source, **changes):
    own = replace(source.settings, **changes)
    return report_of(check_scan(own, source.read_band), own)


def codes(found):
    return [finding.code for finding in found.findings]


@pytest.mark.parametrize("kind", GOOD)
def test_a_good_scan_has_no_finding(kind):
    assert report(GOOD[kind](SCAN)).findings == []


@pytest.mark.parametrize("kind", [kind for kind in TROUBLED if not kind.endswith(("round", "full turn"))])
def test_the_troubles_of_a_beamline_raise_no_alarm_and_do_not_move_the_centre(kind):
    scan = TROUBLED[kind](random_scan(2).but(rows=16))
    assert report(scan).findings == []
    assert engine.find_center(scan.settings, scan.read_band).center == pytest.approx(scan.center, abs=0.5)


@pytest.mark.parametrize(
    ("kind", "seed", "is_doubted"),
    [
        ("a stripe: faint", 3007, False),
        ("five stripes: faint", 3023, False),
        ("a furnace: faint", 3026, True),
        ("five stripes: round", 3018, True),
        ("a furnace: round", 3004, True),
        ("a furnace: round", 3012, True),
    ],
)
def test_a_stripe_or_a_tube_does_not_capture_the_centre(kind, seed, is_doubted):
    scan = TROUBLED[kind](random_scan(seed)).but(rows=16)
    search = engine.find_center(scan.settings, scan.read_band)
    assert (search.center, bool(search.doubt)) == (pytest.approx(scan.center, abs=0.6), is_doubted)


@pytest.mark.parametrize(
    ("kind", "words"),
    [
        ("clean", []),
        ("drifting beam", []),
        ("half acquisition", []),
        ("wide", ["wider than the field of view"]),
        ("just wider than the view", ["wider than the field of view"]),
        ("slits: plain", ["get the beam"]),
        ("a furnace: plain", ["does not turn"]),
    ],
)
def test_what_is_ordinary_but_bears_on_the_slices_gets_a_note(kind, words):
    notes = report((GOOD | TROUBLED)[kind](random_scan(2))).notes
    assert len(notes) == len(words)
    assert all(some in note for some, note in zip(words, notes, strict=True))


@pytest.mark.parametrize(
    "fault", [fault for fault in FAULTY if fault != "wide: angles 10% too large" and "wide: interl" not in fault]
)
def test_a_fault_is_named(fault):
    spoil, right = FAULTY[fault]
    assert not right.isdisjoint(codes(report(spoil(random_scan(2)))))


@pytest.mark.parametrize("wide", [False, True])
@pytest.mark.parametrize("tilt_deg", [0, -0.6, 1])
def test_the_axis_is_placed_to_a_third_of_a_pixel_and_a_twentieth_of_a_degree(tilt_deg, wide):
    scan = Made(rows=256, tilt_deg=tilt_deg, center_px=-7.3, given_px=None, **{"size": 2, "grains": 60} if wide else {})
    found = report(scan)
    assert found.center == pytest.approx(scan.center, abs=0.3)
    assert found.tilt_deg == pytest.approx(tilt_deg, abs=0.05)
    assert codes(found) == ["tilt"] * bool(tilt_deg)


@pytest.mark.parametrize("seed", [3, 4, 9])
def test_a_sample_that_narrows_upwards_does_not_hide_a_tilt(seed):
    assert report(random_scan(seed).but(rows=256, tilt_deg=1)).tilt_deg == pytest.approx(1, abs=0.05)


def test_the_offset_is_the_distance_of_the_sample_from_the_axis():
    assert report(Made(grains=0, off_axis=0.25)).sample_offset == pytest.approx(0.25 * 128, abs=0.1)


@pytest.mark.parametrize("seed", range(4))
def test_the_moves_undo_the_place_that_the_sample_has_in_its_slice(seed):
    scan = Made(seed=seed, rows=4, grains=0, off_axis=0.25, angles=np.arange(360) / 2 - 50 * seed)
    found = report(scan, pixel_size_um=0.5)
    with engine.Threads(1) as threads:
        row, column = np.nonzero(next(engine.reconstruct(scan.settings, scan.read_band, threads)) > 0.003)
    place = column.mean() - 128, 127 - row.mean()
    assert (-found.move_x_px, -found.move_y_px) == pytest.approx(place, abs=0.3)
    assert (-2 * found.move_x_um, -2 * found.move_y_um) == pytest.approx(place, abs=0.3)
    assert f"x by {found.move_x_um:+.1f} um" in found.advice[0] and not found.move_is_lower_bound


@pytest.mark.parametrize("given_px", [0, None])
@pytest.mark.parametrize("off_axis", [0.9, 1.2, 2])
@pytest.mark.parametrize("seed", range(3))
def test_a_sample_that_leaves_the_view_gets_a_direction_and_a_lower_bound(seed, off_axis, given_px):
    scan = Made(seed=seed, rows=4, grains=0, size=0.4, off_axis=off_axis, given_px=given_px)
    found = report(scan)
    share = complex(found.move_x_px, found.move_y_px) / (-128 * scan.place)
    assert 0.8 < abs(share) < 1.02 and abs(np.degrees(np.angle(share))) < 3
    assert (codes(found), found.move_is_lower_bound, "at least" in found.advice[0]) == (["leaves_view"], True, True)


@pytest.mark.parametrize("kind", ["wide", "half acquisition", "no sample, flickering beam"])
def test_no_move_is_made_up(kind):
    assert (report(GOOD[kind](SCAN)).move_x_px, report(GOOD[kind](SCAN)).advice) == (None, [])


@pytest.mark.parametrize("lean_deg", [-3, 0, 3])
@pytest.mark.parametrize("turn", [180, 360])
def test_a_lean_along_the_beam_is_named_and_measured(lean_deg, turn):
    angles = np.arange(360) * turn / 360
    found = report(scan := Made(seed=2, rows=256, height=0.9, grain_height=0.25, lean_deg=lean_deg, angles=angles))
    assert codes(found) == ["lean"] * bool(lean_deg)
    assert (found.lean_deg or 0) == pytest.approx(lean_deg, abs=0.6)
    assert found.center == pytest.approx(scan.center, abs=0.5)


def test_a_stale_centre_is_told_before_the_scan_ends_and_nothing_is_claimed_too_early():
    scan = Made(given_px=5)
    sinogram, told = Sinogram(scan.settings), []
    for kind in ("darks", "flats"):
        sinogram.add(kind, scan.read_band(kind, range(scan.settings.count(kind)), range(32, 33)))
    for frames in np.split(scan.read_band("projections", range(360), range(32, 33)), 18):
        sinogram.add("projections", frames)
        told.append(report_of([examine(sinogram, 32)], scan.settings))
    assert told[0].center is None
    assert all(found.center is None or abs(found.center - scan.center) < 1 for found in told)
    assert {tuple(codes(found)) for found in told[:9]} <= {(), ("wrong_center",)}
    assert {tuple(codes(found)) for found in told[9:]} == {("wrong_center",)}


def test_blocked_views_have_the_scans_own_numbers_and_are_not_told_once_skipped():
    scan = FAULTY["blocked views"][0](SCAN)
    [finding] = report(scan, skip_projections=tuple(range(10, 20))).findings
    assert (finding.projections, "60 to 89" in finding.detail) == (((60, 89),), True)
    assert report(scan, skip_projections=tuple(range(60, 90))).findings == []
    origin = Origin(scan="g/s", scan_id="1", rows=64, asked=Rerun(), missing_frames={"projections": [5, 6]})
    assert listing_frames(report(scan), Flaws(), 64, origin).findings[0].projections == ((62, 91),)


def test_one_turn_of_a_time_series_is_sound():
    scan = FAULTY["time series"][0](random_scan(2))
    assert (codes(report(scan)), codes(report(scan, turn=1))) == (["blended_turns"], [])


def spoiled(frames, value):
    def spoil(transmission):
        transmission[frames] = value
        return transmission

    return Made(rows=8, spoil=spoil, given_px=None)


@pytest.mark.parametrize("value", [0, 1], ids=["no beam", "no sample"])
def test_frames_that_the_engine_leaves_out_are_listed_once_and_spoil_no_fit(value):
    scan, flaws = spoiled(slice(100, 110), value), []
    with engine.Threads(1) as threads:
        list(
            engine.reconstruct(replace(scan.settings, center=scan.center), scan.read_band, threads, None, flaws.append)
        )
    found = listing_frames(report(scan), total_flaws(flaws), scan.rows)
    assert [(finding.code, finding.projections) for finding in found.findings] == [("left_out", ((100, 109),))]
    assert found.center == pytest.approx(scan.center, abs=0.1)


@pytest.mark.parametrize(("frames", "within"), [(slice(0, 1), 0.3), (slice(-1, None), 0.3), (slice(-4, None), 1)])
@pytest.mark.parametrize("value", [0, 1], ids=["no beam", "no sample"])
def test_the_search_for_the_centre_does_without_bad_frames_at_the_ends(frames, within, value):
    scan = spoiled(frames, value)
    found = engine.find_center(scan.settings, scan.read_band)
    assert (found.center, found.doubt) == (pytest.approx(scan.center, abs=within), None)


@pytest.mark.parametrize("packed", [False, True])
def test_the_frames_choose_among_lists_of_angles(packed):
    right = SCAN.angles
    wrong = [np.radians(right), np.degrees(right), right * 2]
    assert supported_angles(SCAN.settings, SCAN.read_band, [*wrong, right], packed) == [3]
    assert supported_angles(SCAN.settings, SCAN.read_band, wrong, packed) == []
    empty = SCAN.but(attenuation=0)
    assert supported_angles(empty.settings, empty.read_band, [right, *wrong], packed) == [0, 1, 2, 3]


@pytest.mark.parametrize("shape", [(8, 32, 24), (16, 64, 60), (128, 256, 400)])
def test_the_synthetic_detector_has_no_finding(shape):
    found = report(scan := SyntheticScan(synthetic_settings(*shape)))
    assert (found.findings, found.center) == ([], pytest.approx(scan.settings.center, abs=0.3))


@pytest.mark.parametrize(("file", "center"), [("tooth/tooth.h5", 295), ("pin/pin.nx", 85.5)])
def test_real_scans_pass_with_their_own_angles_only(shared, file, center):
    with open_scan(shared / "data" / file, Choices(center=center)) as scan:
        assert report(scan).findings == []
        assert codes(report(scan, center=center + 4)) == ["wrong_center"]
        angles = np.array(scan.settings.angles_deg)
        for wrong in (np.radians(angles), angles * 2, angles * 4 / 3, np.random.default_rng(0).permutation(angles)):
            assert codes(report(scan, angles_deg=tuple(wrong.tolist()))) == ["wrong_angles"]


@settings(max_examples=150, deadline=None)
@given(
    columns=st.integers(2, 300),
    angles=st.lists(st.floats(-1e6, 1e6) | st.sampled_from([0, 1, 180, 360]), min_size=2, max_size=6, unique=True),
    count=st.integers(2, 150),
    values=st.lists(st.floats(width=32) | st.floats(0, 1, width=32), min_size=1, max_size=4),
    pattern=st.sampled_from(["pixels", "frames", "columns", "blob"]),
    steady=st.booleans(),
)
def test_any_frames_give_a_report_of_finite_numbers(columns, angles, count, values, pattern, steady):
    rng = np.random.default_rng(count)
    listed = np.linspace(*angles[:2], count) if steady else np.resize(angles, count)
    own = ScanSettings(
        rows=3, columns=columns, angles_deg=tuple(listed.tolist()), flats=0, flat_value=1, dtype="float32"
    )
    shape = {"frames": (count, 1, 1), "columns": (1, 3, columns)}.get(pattern, (count, 3, columns))
    frames = np.broadcast_to(rng.choice(np.float32(values), shape), (count, 3, columns)).copy()
    if pattern == "blob":
        frames[:, :, np.abs(np.arange(columns) - columns / 2) > columns / 8] = 1
    checks = check_scan(own, lambda _, some, rows: frames[some.start : some.stop, rows.start : rows.stop])
    found = report_of(checks, replace(own, center=1))
    assert found.projections == count
    assert np.isfinite([value or 0 for value in (found.center, found.tilt_deg, found.sample_offset)]).all()
    assert not any(word in finding.detail.split() for finding in found.findings for word in ("nan", "inf"))


@pytest.mark.parametrize("factor", [0.93, 1.06, 1.1, 1.33, 2])
@pytest.mark.parametrize("degrees", [180, 360])
def test_a_wrong_scale_is_told_and_is_not_blamed_on_the_centre_or_on_turns(factor, degrees):
    angles = np.arange(360) * degrees / 360
    [finding] = report(Made(rows=4, angles=angles, declared=angles * factor)).findings
    told = float(finding.detail.split("angles that are ")[1].split()[0])
    assert (finding.code, told) == ("wrong_angles", pytest.approx(1 / factor, abs=0.015))


@pytest.mark.parametrize(
    ("kind", "seed"), [("a plate", 2022), ("faint, drifting beam", 2013), ("faint, drifting beam", 7004)]
)
def test_a_chance_match_of_mirror_images_is_not_taken_for_a_scale(kind, seed):
    assert report(GOOD[kind](random_scan(seed))).findings == []


def test_a_time_series_in_which_only_faint_details_move_is_named():
    assert codes(report(FAULTY["time series"][0](random_scan(2004)))) == ["blended_turns"]


def test_a_long_run_of_flats_at_the_start_is_named():
    scan = Made(rows=4, spoil=lambda transmission: np.where(np.arange(360)[:, None] < 70, 1, transmission))
    assert [finding.projections for finding in report(scan).findings] == [((0, 69),)]


@pytest.mark.parametrize("kind", ["wide, full turn", "a furnace: full turn"])
def test_a_full_turn_has_its_centre_after_half_of_it(kind):
    scan = (GOOD | TROUBLED)[kind](random_scan(2))
    sinogram = Sinogram(scan.settings)
    for frames, count in (("darks", 5), ("flats", 10), ("projections", 181)):
        sinogram.add(frames, scan.read_band(frames, range(count), range(32, 33)))
    found = report_of([examine(sinogram, 32)], scan.settings)
    assert (found.center, found.findings) == (pytest.approx(scan.center, abs=0.3), [])


@pytest.mark.parametrize(
    ("kind", "seed"),
    [
        ("starved, centred", 101),
        ("starved, centred", 123),
        ("starved, wide", 0),
        ("centred, in a drifting beam", 143),
        ("fibres", 8),
        ("fibres", 14),
        ("wide plates", 2),
    ],
)
def test_the_angles_of_an_awkward_but_good_scan_are_not_blamed(kind, seed):
    assert report(AWKWARD[kind](random_scan(seed))).findings == []


@pytest.mark.parametrize("kind", ["starved", "fibres", "porous", "centred, in a drifting beam"])
def test_an_awkward_scan_with_shuffled_angles_is_still_refused(kind):
    assert codes(report(FAULTY["shuffled"][0](AWKWARD[kind](SCAN)))) == ["wrong_angles"]


@pytest.mark.parametrize(("seed", "tilt_deg"), [(2, 1.87), (3, -2.95), (7, -2.48)])
def test_the_tilt_of_a_porous_sample_is_named_and_is_no_finding_once_corrected(seed, tilt_deg):
    scan = porous(random_scan(seed), tilt_deg)
    found = report(scan)
    assert codes(found) == ["tilt"]
    assert found.center == pytest.approx(scan.center, abs=0.7)
    assert report(scan, tilt_deg=tilt_deg).findings == []


@pytest.mark.parametrize(("seed", "tilt_deg"), [(0, 3.14), (0, -2.5)])
def test_the_tilt_of_a_wide_porous_sample_is_a_finding_until_it_is_corrected(seed, tilt_deg):
    scan = porous(random_scan(seed), tilt_deg, size=1.5)
    assert codes(report(scan)) == ["unmirrored"]
    assert report(scan, tilt_deg=tilt_deg).findings == []
    assert report(porous(random_scan(seed), size=1.5)).findings == []


@pytest.mark.parametrize(("seed", "tilt_deg"), [(2002, 1), (2, 0), (4, 0)])
def test_a_wide_samples_tilt_is_right_or_unknown(seed, tilt_deg):
    found = report(GOOD["wide"](random_scan(seed)).but(rows=256, grain_height=0.03, tilt_deg=tilt_deg))
    assert found.tilt_deg is None or found.tilt_deg == pytest.approx(tilt_deg, abs=0.1)


def test_one_row_that_mirrors_by_chance_names_no_centre():
    found = report(GOOD["wide"](random_scan(9)).but(rows=256, grain_height=0.03, tilt_deg=-1.36))
    assert "wrong_center" not in codes(found)


def test_a_tilt_that_moves_the_axis_by_over_a_column_is_a_finding():
    found = report(Made(rows=256, tilt_deg=0.3, grain_height=0.1, given_px=None))
    assert found.tilt_deg == pytest.approx(0.3, abs=0.03)  # 1.3 columns, from the first row to the last
    assert "tilt" in codes(found)


@pytest.mark.parametrize("center_px", [8, -20])
def test_a_full_turn_about_an_axis_off_the_middle_gets_its_move(center_px):
    scan = GOOD["full turn"](Made()).but(center_px=center_px, size=0.35, off_axis=0.9)
    found = report(scan)
    assert (codes(found), found.move_is_lower_bound) == (["leaves_view"], True)
    assert complex(found.move_x_px, found.move_y_px) == pytest.approx(-128 * scan.place, rel=0.2)


@pytest.mark.parametrize(
    ("kind", "seed"),
    [("five stripes: round", 3046), ("a stripe: round", 3028), ("a stripe: faint", 3069), ("a furnace: round", 3061)],
)
def test_a_centre_behind_stripes_is_right_or_doubted(kind, seed):
    scan = TROUBLED[kind](random_scan(seed)).but(rows=16)
    search = engine.find_center(scan.settings, scan.read_band)
    assert search.doubt or search.center == pytest.approx(scan.center, abs=1)


@pytest.mark.parametrize("kind", ["five stripes: round", "a furnace: round"])
def test_the_report_names_no_centre_that_something_still_has_drawn_aside(kind):
    found = report(TROUBLED[kind](random_scan(4)))
    assert (found.center, found.findings) == (None, [])


@pytest.mark.parametrize("flats", [range(160), range(200), range(190, 360)], ids=str)
def test_of_many_flats_among_the_projections_the_flats_are_to_be_skipped(flats):
    shown = ~np.isin(np.arange(360), flats)[:, None]
    found = report(Made(spoil=lambda transmission: transmission**shown))
    assert [(one.code, one.projections) for one in found.findings] == [("blocked_views", ((flats[0], flats[-1]),))]


@pytest.mark.parametrize(("height", "attenuation"), [(3, 0.15), (0.5, 0.15), (3, 0.012)])
def test_a_long_blocked_run_of_a_light_sample_is_not_taken_for_the_only_good_one(height, attenuation):
    shaded = np.isin(np.arange(360), range(200, 320))[:, None] & (np.arange(256) < 90)
    found = report(Made(attenuation=attenuation, height=height, spoil=lambda t: t * np.where(shaded, 0.05, 1)))
    assert [one.projections for one in found.findings if one.code == "blocked_views"] == [((200, 319),)]


@pytest.mark.parametrize("seed", [2000, 3, 5])
def test_a_wide_samples_lean_of_three_degrees_is_a_finding(seed):
    assert codes(report(GOOD["wide"](random_scan(seed)).but(rows=256, grain_height=0.03, lean_deg=3))) == ["unmirrored"]


@pytest.mark.parametrize(
    ("fault", "seed", "attenuation"),
    [("shuffled", 0, 4.5), ("shuffled", 0, 7), ("shuffled", 2, 9), ("radians taken for degrees", 0, 7)],
)
def test_wrong_angles_are_refused_behind_a_wide_sample_that_lets_few_counts_through(fault, seed, attenuation):
    scan = GOOD["wide"](random_scan(seed)).but(counts=18_000, attenuation=attenuation)
    assert report(scan).findings == []
    assert codes(report(FAULTY[fault][0](scan))) == ["wrong_angles"]


@pytest.mark.parametrize(
    ("fault", "seed"), [("sorted by name", 0), ("sorted by name", 4), ("half a turn declared as a full one", 4)]
)
def test_frames_out_of_order_are_a_finding_behind_a_wide_sample_that_lets_a_few_counts_through(fault, seed):
    scan = GOOD["wide"](random_scan(seed)).but(counts=18_000, attenuation=7)
    assert codes(report(FAULTY[fault][0](scan)))
    assert report(scan).findings == report(TROUBLED["many white spots: plain"](scan)).findings == []


def test_a_beam_that_falls_excuses_a_wide_sample_that_mirrors_slightly_badly():
    assert codes(report(porous(random_scan(205), size=1.5).but(drift=0.2))) == []


@pytest.mark.parametrize("seed", range(5))
def test_a_drifting_beam_behind_a_starved_sample_does_not_make_golden_steps_look_shuffled(seed):
    scan = GOOD["golden steps"](AWKWARD["starved, centred"](random_scan(seed)))
    assert report(scan.but(drift=0.4, flicker=0.01, rise_of_stripes=0.3)).findings == []


@pytest.mark.parametrize(("seed", "size"), [(0, 0.8), (10, 0.8), (5, 1.3)])
def test_stripes_that_sway_behind_a_dense_rod_do_not_make_interlaced_angles_look_shuffled(seed, size):
    assert "wrong_angles" not in codes(report(dense_in_a_swaying_beam(random_scan(seed)).but(size=size, rows=6)))


@pytest.mark.parametrize(("attenuation", "fall"), [(0.2, 0.25), (0.3, 0.4)])
def test_a_beam_that_falls_does_not_hide_a_faint_sample_that_changes(attenuation, fall):
    dimming = np.linspace(1, 1 - fall, 360)[:, None]
    scan = Made(rows=8, attenuation=attenuation, size=0.75, off_axis=0.05, body=0.3, grains_move=lambda time: time)
    assert "unmirrored" in codes(report(scan.but(spoil=lambda light: light * dimming)))


@pytest.mark.parametrize(("fins", "step_deg"), [(5, 4), (9, 3), (11, 3)])
def test_gaps_that_flash_between_dense_fins_are_no_jump(fins, step_deg):
    scan = Made(rows=4, angles=np.arange(0, 180, step_deg), attenuation=0, center_px=0, counts=20_000)
    turned, across = np.radians(scan.angles - 40.3)[:, None], np.linspace(-1, 1, scan.columns)
    long, thin = np.abs(0.6 * np.cos(turned)), np.abs(0.25 / fins * np.sin(turned))
    away = np.abs(across - np.linspace(-0.5, 0.5, fins)[:, None, None] * np.sin(turned))
    chords = 0.3 / fins / np.maximum(long, thin) * np.clip((long + thin - away) / (2 * np.minimum(long, thin)), 0, 1)
    found = report(scan.but(spoil=lambda _: np.exp(-8 * chords.sum(axis=0))))
    assert not any("jumps" in finding.detail for finding in found.findings)


@pytest.mark.parametrize("seed", range(3))
def test_a_half_acquisition_gets_its_centre_soon_after_half_a_turn_and_is_not_blamed_meanwhile(seed):
    source = SyntheticScan(as_half_acquisition(synthetic_settings(24, 256, 600)), seed)
    declared = replace(source.settings, center=None)

    def check(row, projections):
        sinogram = Sinogram(declared)
        for kind, count in (("darks", declared.darks), ("flats", declared.flats), ("projections", projections)):
            sinogram.add(kind, source.read_band(kind, range(count), range(row, row + 1)))
        return examine(sinogram, row)

    for projections in (301, 343):
        found = report_of([check(row, projections) for row in checked_rows(24)], declared)
        assert found.findings == []
    assert found.center == pytest.approx(source.settings.center, abs=0.5)


def test_a_sound_wide_laminate_has_no_finding():
    found = report(AWKWARD["wide plates"](random_scan(223)))
    assert codes(found) == []


def test_interlaced_angles_of_a_round_sample_in_a_swaying_beam_are_not_blamed():
    found = report(dense_in_a_swaying_beam(random_scan(2)).but(rows=6))
    assert "wrong_angles" not in codes(found)


def test_a_beam_that_drops_does_not_make_a_sample_swing_into_view_suddenly():
    tiny = random_scan(28).but(size=0.02, off_axis=2.2)
    beam = np.where(np.arange(len(tiny.angles)) < 40, 1, 0.5)[:, None]
    refusal = Case.of(tiny.but(spoil=lambda transmission: transmission * beam)).refusal()
    assert not refusal


def test_a_wide_laminate_that_shakes_is_still_told_so():
    scan = AWKWARD["wide plates"](random_scan(223))
    columns, shifts = np.arange(scan.columns), np.random.default_rng(0).normal(0, 2, len(scan.angles))

    def shaken(lines):
        return np.stack([np.interp(columns + shift, columns, line) for shift, line in zip(shifts, lines, strict=True)])

    assert codes(report(scan.but(spoil=shaken))) == ["motion"]


def test_a_beam_that_falls_does_not_make_a_wide_porous_sample_unmirrored():
    assert codes(report(porous(random_scan(210), size=1.5).but(drift=0.2))) == []


def test_no_round_sample_in_a_swaying_beam_is_refused():
    assert "wrong_angles" not in codes(report(dense_in_a_swaying_beam(random_scan(9109)).but(rows=6)))


def test_a_faint_sample_that_turns_casts_doubt_on_the_middle_of_its_furnace():
    scan = TROUBLED["a furnace: faint"](random_scan(4150).but(rows=4))
    search = engine.find_center(replace(scan.settings, center=None), scan.read_band)
    assert search.doubt or search.center == pytest.approx(scan.center, abs=1)


@pytest.mark.parametrize(("away", "radius", "count"), [(450, 5, 181), (900, 5, 181), (900, 3, 361), (450, 10, 91)])
def test_a_thin_pin_that_moves_by_its_width_in_a_step_has_no_finding(away, radius, count):
    angles = np.linspace(0, 180, count)
    across = np.arange(2048) - 1025.3 - away * np.cos(np.radians(angles))[:, None, None]
    depth = np.sqrt((1 - (across / radius) ** 2).clip(0))
    frames = {"projections": np.random.default_rng(0).poisson(20_000 * np.exp(-depth)).astype(np.uint16)}
    settings = ScanSettings(rows=1, columns=2048, angles_deg=angles, flats=0, flat_value=20_000)
    assert not report_of(check_scan(settings, reader(frames)), settings).findings
