"""Scans at several heights join into the volume of one tall scan, or are refused."""

import uuid

import numpy as np
import pytest
import zarr
from ome_zarr_models.v05.image import Image as OmeImage

from experiments.stacks import Scans, joined, made
from slicefarm import Problem
from slicefarm.export import Stack, export_frames, export_slices, overlaps
from slicefarm.model.recipe import Rerun
from slicefarm.model.scan import ScanSettings
from slicefarm.net.tasks import all_of
from slicefarm.sources.phantom import Spheroid, line_integrals, seed_pod
from tests.export.readers import as_in_0_9, read_export, snapshot
from tests.system.commands import refusal, succeeds

TALL, SIDE, ANGLES = 100, 64, np.arange(60) * 3.0
INSIDE = np.hypot(*np.mgrid[-1 : 1 : SIDE * 1j, -1 : 1 : SIDE * 1j]) < 0.9


@pytest.fixture
def scanned(client):
    """Scans the rows from `first` of a tall sample, with pixels of 10 µm."""
    random = np.random.default_rng(0)

    def scan(first, rows=40, sample=None, photons=0, unlit=(), **metadata):
        heights = ((first + np.arange(rows)) * 2 / TALL - 1).astype("f4")
        shape = {"rows": rows, "columns": SIDE, "angles_deg": ANGLES, "dtype": "float32", "flats": 0, "flat_value": 1}
        settings = ScanSettings(**shape, center=31.5, pixel_size_um=10, metadata=metadata)
        client.open(name := f"tests/{uuid.uuid4().hex}", settings)
        across = np.linspace(-1, 1, SIDE, dtype="f4")
        frames = np.exp([-line_integrals(sample or seed_pod(), angle, heights, across) for angle in ANGLES])
        frames = (random.poisson(frames * photons) / photons if photons else frames).astype("f4")
        frames[:, list(unlit)] = 1  # A row without beam counts as air.
        client.run(lambda own: all_of(own.put_frame(name, "projections", *each) for each in enumerate(frames)))
        return name

    return scan


def error(volume, tall):
    return np.sqrt(np.mean((volume - tall)[:, INSIDE] ** 2) / np.mean(tall[:, INSIDE] ** 2))


@pytest.mark.parametrize(("key", "sign", "firsts"), [("stage_y_mm", 1, (30, 0, 60)), ("stage_z_mm", -1, (0, 29.5, 60))])
def test_three_scans_at_roughly_known_heights_are_within_a_hundredth_of_a_tall_one(
    client, cluster_file, scanned, tmp_path, key, sign, firsts
):
    scans = [
        scanned(first, **{key: 5 + sign * (first + off) / 100}) for first, off in zip(firsts, (0, 3, -2), strict=True)
    ]
    for _ in range(2):
        succeeds("export", "--stack", *scans, out := tmp_path / "all.h5", "--cluster", cluster_file)
    volume, record = read_export(out)
    assert error(volume, client.volume(scanned(0, TALL))) < 0.01
    np.testing.assert_allclose([layer["offset"][0] for layer in record["request"]["stack"]], sorted(firsts), atol=0.2)

    export_slices(client, Stack(scans), part := tmp_path / "part.zarr", crop=np.s_[20:90, :, 8:], ngff="0.5")
    OmeImage.from_zarr(group := zarr.open_group(part, mode="r"))
    assert np.array_equal(group["0"][:], volume[20:90, :, 8:])
    export_slices(client, Stack(scans), part, crop=np.s_[20:90, :, 8:], ngff="0.5")
    assert "give --stack" in refusal("export", *scans, tmp_path / "no.h5", "--cluster", cluster_file)


def test_a_binned_stack_is_the_same_if_only_a_few_slices_fit_in_memory(client, scanned, tmp_path, monkeypatch):
    monkeypatch.setattr("slicefarm.export.feed._HELD_BYTES", 16 * SIDE**2)
    stack = Stack(scans := [scanned(40, 7), scanned(47, 8)], offsets=(0, 7), as_given=True)
    export_slices(client, stack, tmp_path / "small.npy", bin=5, unit="1/cm")
    cubes = np.concatenate([*map(client.volume, scans)])[:, :60, :60].reshape(3, 5, 12, 5, 12, 5)
    assert np.array_equal(np.load(tmp_path / "small.npy"), cubes.mean((1, 3, 5), float).astype("f4") * 1000)


def test_noise_and_a_stage_that_moves_sideways_do_not_hide_the_overlap(client, scanned, tmp_path):
    scans = scanned(0, photons=3000), scanned(25, sample=seed_pod(-2 * 2 / (SIDE - 1)), photons=3000)
    layers = export_slices(client, Stack(scans, offsets=(0, 29)), tmp_path / "all.npy").request.stack
    np.testing.assert_allclose(layers[1].offset, (25, 0, 2), atol=0.5)


def test_scans_that_do_not_show_how_they_fit_are_joined_only_on_the_users_word(client, scanned, tmp_path):
    rod = [Spheroid(0.1, 0, 0, 0.5, 1000, 1)]
    top, far, upper, lower = scanned(0), scanned(60), scanned(0, sample=rod), scanned(30, sample=rod)
    for stack, words in [
        (Stack([top, far], offsets=(0, 30)), "match nowhere"),
        (Stack([top, lower], offsets=(0, 30)), "match nowhere"),
        (Stack([top, far], heights_mm=(0, 0.6)), "do not overlap"),
        (Stack([upper, lower], heights_mm=(0, 0.3)), "whichever way"),
        (Stack([top, far]), "Give --heights-mm"),
    ]:
        with pytest.raises(Problem, match=words):
            export_slices(client, stack, tmp_path / "all.npy")
    assert not list(tmp_path.iterdir())
    export_slices(client, Stack([top, far], offsets=(0, 40), as_given=True), tmp_path / "all.npy")
    assert np.array_equal(np.load(tmp_path / "all.npy"), np.r_[client.volume(top), client.volume(far)])
    assert (
        export_slices(client, Stack([upper, lower], offsets=(0, 30)), tmp_path / "rod.npy").request.region.shape[0]
        == 70
    )


def grain(row, x=0.3, y=0.1, radius=0.15):
    return Spheroid(x, y, row * 2 / TALL - 1, radius, radius, 2)


def offsets_of(client, stack, out):
    return {layer.scan: layer.offset for layer in export_slices(client, stack, out).request.stack}


@pytest.mark.parametrize(("period", "apart"), [(8, 24), (7.5, 24.5)])
def test_a_sample_that_repeats_keeps_its_true_offsets_and_corrects_no_other(client, scanned, tmp_path, period, apart):
    lattice = [grain(row, x, radius=0.1) for row in np.arange(0, 130, period) for x in (-0.4, 0.3)]
    firsts = [apart * number for number in range(4)]
    scans = [scanned(first, sample=lattice, photons=20_000) for first in firsts]
    found = offsets_of(client, Stack(scans, offsets=firsts), tmp_path / "all.npy")
    np.testing.assert_allclose([*found.values()], [(first, 0, 0) for first in firsts], atol=0.4)
    with pytest.raises(Problem, match="at no one height"):
        export_slices(client, Stack(scans[:2], offsets=(0, apart + 4)), tmp_path / "no.npy")


def test_an_overlap_of_noise_moves_no_scan(client, scanned, tmp_path):
    firsts = range(0, 180, 30)
    scans = [scanned(first, sample=[grain(first + 20)], photons=3000) for first in firsts]
    found = offsets_of(client, Stack(scans, offsets=firsts), tmp_path / "all.npy")
    assert [*found.values()] == [(first, 0, 0) for first in firsts]


@pytest.mark.parametrize("holder", [[], [Spheroid(-0.5, 0, 0, 0.1, 1000, 1)]], ids=["air", "a rod"])
def test_only_an_overlap_that_changes_with_height_shows_the_direction(client, scanned, tmp_path, holder):
    upper, lower, slipped = (
        scanned(first, sample=[*holder, grain(30, x), grain(40, x, -0.3)], photons=20_000)
        for first, x in [(0, 0.3), (30, 0.3), (30, 0.6)]
    )
    assert [*offsets_of(client, Stack([lower, upper], heights_mm=(0, 0.3)), tmp_path / "all.npy")] == [upper, lower]
    with pytest.raises(Problem, match="nothing that tells a height"):
        export_slices(client, Stack([upper, slipped], heights_mm=(0, 0.3)), tmp_path / "no.npy")


def test_a_scan_that_turns_out_to_be_the_top_one_keeps_all_its_slices(client, scanned, tmp_path):
    scans = scanned(30), scanned(26)
    assert [*offsets_of(client, Stack(scans, offsets=(0, 3)), out := tmp_path / "all.npy")] == [*scans[::-1]]
    assert error(np.load(out), client.volume(scanned(26, 44))) < 0.01


@pytest.mark.parametrize(("given", "as_given"), [(22, False), (25, False), (22, True)])
def test_unlit_rows_are_neither_compared_nor_blended(client, scanned, tmp_path, given, as_given):
    scans = scanned(20, unlit=range(34, 40)), scanned(42, unlit=[0, 1, 2, 10])
    export_slices(client, Stack(scans, offsets=(0, given), as_given=as_given), out := tmp_path / "all.npy")
    assert error(np.load(out), client.volume(scanned(20, 62))) < 0.01


@pytest.mark.parametrize("noise", [1, 3])
def test_noise_as_large_as_the_contrast_does_not_hide_a_mismatch(noise):
    random = np.random.default_rng(0)
    y, x = np.mgrid[-1:1:256j, -1:1:256j]
    one, other = ((np.hypot(x, y) < 0.7) + 1.0 * (np.hypot(x - at, y) < 0.15) for at in (0.3, -0.3))

    def slices(image, rows):
        return {row: overlaps.reduced(image + random.normal(0, noise * one.std(), one.shape)) for row in rows}

    for image in one, other:
        match = overlaps.best_offset(slices(one, range(30, 34)), slices(image, range(8)), 30)
        assert match.refutes_given == (image is other)


@pytest.mark.parametrize(
    ("above", "below"), [(range(28, 40), range(12)), (range(34, 40), range(6)), (range(32, 38), ())], ids=str
)
def test_unlit_rows_let_no_wrong_offset_pass(client, scanned, tmp_path, above, below):
    scans = scanned(20, unlit=above), scanned(22, unlit=below)
    with pytest.raises(Problem, match="--as-given"):
        export_slices(client, Stack(scans, offsets=(0, 30)), tmp_path / "all.npy")


def test_an_overlap_is_compared_beside_a_gap_in_its_middle(client, scanned, tmp_path):
    scans = scanned(20, unlit=range(27, 35)), scanned(40)
    layers = export_slices(client, Stack(scans, offsets=(0, 22)), tmp_path / "all.npy").request.stack
    assert layers[1].offset[0] == pytest.approx(20, abs=0.2)


def test_a_height_is_corrected_although_that_halves_the_overlap(client, scanned, tmp_path):
    stack = Stack((scanned(15), scanned(48)), offsets=(0, 23))
    assert export_slices(client, stack, tmp_path / "all.npy").request.stack[1].offset[0] == pytest.approx(33, abs=0.2)


@pytest.mark.parametrize("given", [7, 15])
def test_details_beside_the_plain_middle_of_an_overlap_correct_its_height(client, scanned, tmp_path, given):
    rod = [Spheroid(0, 0, 0, 0.8, 1000, 0.5), grain(15, radius=0.1), grain(35, -0.3, radius=0.1)]
    scans = scanned(0, sample=rod, photons=20_000), scanned(10, sample=rod, photons=20_000)
    found = offsets_of(client, Stack(scans, offsets=(0, given)), tmp_path / "all.npy")
    assert found[scans[1]] == pytest.approx((10, 0, 0), abs=0.3)


def noisy(noise, *grains):
    """Two scans of a rod that lie 20 slices apart, each with its grains as (x, row, half height)."""
    random, scans = np.random.default_rng(0), Scans()
    z, y, x = np.ogrid[:44, -1:1:256j, -1:1:256j]
    for first, own in zip((0, 20), grains, strict=True):
        inside = sum(np.hypot(np.hypot(x - at, y) / 0.15, (z + first - row) / tall) < 1 for at, row, tall in own)
        sample = (np.hypot(x, y) < 0.7) + inside
        scans[first] = (sample + random.normal(0, noise * sample.std(), sample.shape)).astype("f4")
    return scans


def test_noise_of_six_times_the_contrast_does_not_hide_that_two_scans_of_a_stack_differ():
    one, other = [(0.3, 0, 1e9)], [(-0.3, 0, 1e9)]
    assert joined(noisy(6, one, one), 20)[0] == 20
    assert joined(noisy(6, one, other), 20) is None


@pytest.mark.parametrize("given", [14, 20, 24])
def test_nor_does_it_hide_a_wrong_height(given):
    grains = [(0.3, 23, 3), (-0.4, 27, 2), (0.5, 36, 3), (-0.3, 41, 3)]
    assert joined(noisy(6, grains, grains), given)[0] == pytest.approx(20, abs=0.5)


@pytest.mark.parametrize("seed", [50, 281, 88], ids=["rings in air", "rings in a rod", "a beam that differs by row"])
def test_what_belongs_to_the_detectors_rows_moves_no_scan(seed):
    scans, apart, _ = made(seed)
    assert joined(scans, apart) == (apart, 0, 0)


def test_details_that_match_far_from_the_given_offset_refute_it_however_tiny_they_are():
    scans, apart, _ = made(98)
    assert (joined(scans, apart), joined(scans, apart - 18)) == ((apart, 0, 0), None)


def test_two_unrelated_grains_at_the_far_ends_show_no_direction(client, scanned, tmp_path):
    rod = [Spheroid(0, 0, 0, 0.8, 1000, 2), grain(2, radius=0.11), grain(63, 0.36, 0.15, radius=0.08)]
    scans = scanned(0, 50, rod, photons=200_000), scanned(30, 50, rod, photons=200_000)
    with pytest.raises(Problem, match="--offsets"):
        export_slices(client, Stack(scans, heights_mm=(0, 0.3)), tmp_path / "no.npy")


@pytest.mark.parametrize("seed", [2, 3])
def test_rings_do_not_choose_among_the_periods_of_a_string_of_beads(seed):
    random, scans = np.random.default_rng(seed), Scans()
    z, y, x = np.ogrid[:48, -1:1:64j, -1:1:64j]
    for first in 0, 20.5:
        beads = np.hypot(np.hypot(x - 0.3, y) / 0.08, (z + first) % 4.5 / 2.25 - 1) < 1
        rings = random.normal(0, 0.2, (48, 50)) / np.sqrt(np.arange(1, 51))
        scans[first] = (beads + rings[:, (32 * np.hypot(x, y)[0]).astype(int)]).astype("f4")
    assert joined(scans, 20.5)[0] == pytest.approx(20.5, abs=0.6)


@pytest.mark.parametrize(("sign", "bin"), [(1, 1), (-1, 1), (1, 2)])
def test_reruns_of_some_rows_lie_that_far_below_their_stages_height(client, scanned, tmp_path, sign, bin):
    scans = {scanned(first, 64, stage_y_mm=sign * first / 100): rows for first, rows in [(0, (28, 64)), (36, (0, 50))]}
    parts = [client.rerun(scan, f"{scan}-part", Rerun(row_range=rows, bin=bin)).name for scan, rows in scans.items()]
    found = offsets_of(client, Stack(parts), tmp_path / "all.npy")
    np.testing.assert_allclose([found[part] for part in parts], [(0, 0, 0), (8 / bin, 0, 0)], atol=0.2)


def test_a_helix_lies_at_its_first_slice(client, scanned, tmp_path):
    upper, lower = scanned(0, 40, stage_y_mm=0), scanned(20, 40, stage_y_mm=0.2)
    shifts = np.outer(ANGLES, [0, 12 / 360])  # They cancel the rise, and leave the helix's volume.
    helix = client.rerun(lower, f"{lower}-helix", Rerun(helical_rows_per_turn=-12, shifts_px=shifts)).name
    assert client.recipe(helix).helical_first_row == 6
    found = offsets_of(client, Stack([upper, helix]), tmp_path / "all.npy")
    np.testing.assert_allclose(found[helix], (26, 0, 0), atol=0.2)


def test_the_exported_frames_of_some_rows_keep_their_height(client, cluster_file, scanned, tmp_path):
    top, below = scanned(0, 64, stage_y_mm=0.0), scanned(36, 50, stage_y_mm=0.36)
    for rows in (14, 64), (14, 50):
        part = client.rerun(top, f"{top}-p", Rerun(row_range=rows)).name
        export_frames(client, part, file := tmp_path / f"{rows[1]}.h5")
        succeeds("submit", file, "--scan", top := f"{part}f", "--trust-angles", "--cluster", cluster_file)
    found = offsets_of(client, Stack([top, below]), tmp_path / "all.npy")
    np.testing.assert_allclose([found[top], found[below]], [(0, 0, 0), (8, 0, 0)], atol=0.2)


@pytest.mark.parametrize("given", [{"offsets": np.array([0, 30], "u1")}, {"heights_mm": np.array([0, 0.3], "f4")}])
def test_heights_and_offsets_may_be_arrays(client, scanned, tmp_path, given):
    found = offsets_of(client, Stack([scanned(0), scanned(30)], **given), tmp_path / "all.npy")
    np.testing.assert_allclose([*found.values()], [(0, 0, 0), (30, 0, 0)], atol=0.2)


def test_a_stack_that_0_9_joined_is_not_vouched_for(client, scanned, tmp_path):
    stack, out = Stack([scanned(0), scanned(30)], offsets=(0, 30)), tmp_path / "all.npy"
    (tmp_path / "all.npy.json").write_text(as_in_0_9(record := export_slices(client, stack, out)))
    before = snapshot(tmp_path)
    with pytest.raises(Problem, match="or earlier, which may be wrong"):
        export_slices(client, stack, out)
    assert snapshot(tmp_path) == before
    out.unlink()
    assert export_slices(client, stack, out) == record
