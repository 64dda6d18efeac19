"""Steps get what the manual says, in order, and a faulty one fails with its reason."""

import numpy as np
import pytest
from scipy.ndimage import median_filter

from slicefarm import engine
from slicefarm.engine.steps import hosts
from slicefarm.engine.steps.detector import transmissions
from slicefarm.engine.steps.own import sorted_median
from slicefarm.engine.steps.trial import tried
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Sweep
from slicefarm.model.steps import Installed, Sizes, Step, engine_with, most_margin, rows_for
from tests.engine.steps import examples
from tests.engine.steps.scans import SMALL, Held, error

SCAN, SIZES = Held(), Sizes(20, 30, 30)


def test_beam_hardening_is_a_polynomial_of_the_line_integrals(threads):
    truth = SCAN.volume_of(0.9 * (p := SCAN.lines) + 0.3 * p**2 - 0.05 * p**3, threads)
    assert error(SCAN.volume(threads, beam_hardening=(0.9, 0.3, -0.05)), truth) < 1e-5


def test_steps_of_every_stage_run_in_their_order(threads):
    steps = ["blur_rows", "roll:by=7", "scale_projection:factor=1.5", "blur_rows", "flip", "scale_slice:factor=-2"]
    lines = 1.5 * np.roll([examples.blur_rows(one) for one in SCAN.lines + SCAN.lines**2], 7, axis=0)
    truth = -2 * SCAN.volume_of(np.array([examples.blur_rows(one) for one in lines]), threads)[:, ::-1]
    assert error(SCAN.volume(threads, steps=steps, beam_hardening=(1, 1)), truth) < 1e-5


def test_a_step_cannot_tell_how_the_rows_are_shared_out(threads):
    steps = tried(tuple(map(Step.of, ["shade", "blur_rows", "shade"])), SCAN.settings.sizes, threads.hosts)
    whole = SCAN.volume(threads, steps=steps)
    for rows in (range(1), range(7, 9), range(8, 16), range(13, 21)):
        assert SCAN.volume(threads, rows, steps=steps).tobytes() == whole[rows].tobytes()


@pytest.mark.parametrize("margins", [[0], [3], [8, 1], [1, 9, 0]], ids=str)
def test_the_most_margin_is_reached_and_never_passed(margins):
    steps = [Step("a", {}, Installed(version="1", stage="projection", margin_rows=it, sizes=SIZES)) for it in margins]
    needed = {row: rows_for(steps, range(row, row + 1), 1000) for row in range(500, 516)}
    assert max(max(row - rows[0], rows[-1] - row) for row, rows in needed.items()) == most_margin(steps)


def test_bad_frames_are_judged_by_the_counts_and_told_as_without_steps(threads):
    scan = Held()
    scan.frames["projections"][[3, 80]], scan.frames["flats"][2] = 0, scan.frames["projections"][5]
    scan.frames["flats"][:, 4, 30] = 0
    plain, stepped = [], []
    truth = 3 * scan.volume(threads, flaws=plain)
    for steps in (["scale_projection:factor=3"], ["scale_sinogram:factor=3"]):
        assert error(scan.volume(threads, flaws=stepped, steps=steps), truth) < 1e-5
    assert stepped == plain * 2 and len(plain[0].left_out) == 2 and plain[4].bad_pixels == 1


@pytest.mark.parametrize(("shape", "reach"), [((1, 2), 2), ((300, 7), 16), ((129, 1500), 1), ((700, 450), 5)])
def test_sorting_takes_the_median_of_each_rank(shape, reach):
    sinogram = np.random.default_rng(0).integers(-40, 40, shape).astype(np.float32) / 7
    order, truth = np.argsort(sinogram, axis=0, kind="stable"), np.empty_like(sinogram)
    medians = median_filter(np.take_along_axis(sinogram, order, 0), (1, 2 * reach + 1), mode="nearest")
    np.put_along_axis(truth, order, medians, 0)
    assert np.array_equal(sorted_median(sinogram, reach), truth)


def test_sorting_removes_rings_that_change_with_the_brightness(threads):
    scan = Held(SMALL.but(rows=2, columns=256, angles=np.arange(360.0), attenuation=2.5, counts=40_000))
    sound, counts = scan.volume(threads), scan.frames["projections"]
    counts[..., [150, 170]] = np.maximum(1.4 * counts[..., [150, 170]] - 4800, 1)
    usual, by_sorting = (error(scan.volume(threads, ring_method=it), sound) for it in ("average", "sorting"))
    assert by_sorting < usual / 2


def test_transmissions_are_exact_to_single_precision_and_clamped():
    lines = np.linspace(-13.7, 13.7, 100_001, dtype=np.float32)
    assert np.abs(transmissions(lines) * np.exp(lines.astype(float)) - 1).max() < 2e-7
    beyond = transmissions(np.array([1e30, np.inf, np.nan, -1e30], np.float32))
    assert beyond == pytest.approx([1e-6, 1e-6, 1e-6, 1e6], rel=0.02)


FAULTS = {
    "raises": "raised ValueError: no mask for this detector",
    "garbles": r"raised OSError: caf\?!{1,999}$",
    "crashes": "crashed: Aborted",
    "exits": "ended its process with the status 3",
    "nan": "returned NaN",
    "shape": "returned the shape",
    "none": "returned None",
    "random": "is not deterministic",
}


@pytest.mark.parametrize("how", FAULTS)
@pytest.mark.parametrize(("stage", "spares_sample"), [("projection", False), ("sinogram", True), ("slice", True)])
def test_a_faulty_step_fails_with_its_name_and_its_reason(threads, stage, spares_sample, how):
    with pytest.raises(Problem, match=f"Step 'faulty_{stage}' .*{FAULTS[how]}") as raised:
        SCAN.volume(threads, range(2), steps=[Step(f"faulty_{stage}", {"how": how, "spares_sample": spares_sample})])
    assert raised.value.code == "step_failed"


@pytest.mark.parametrize("spares_sample", [False, True])
def test_a_step_that_hangs_is_ended(threads, monkeypatch, spares_sample):
    steps = (Step("faulty_projection", {"how": "hangs", "spares_sample": spares_sample}),)
    steps = tried(steps, SIZES, threads.hosts) if spares_sample else steps
    monkeypatch.setattr(hosts, "PATIENCE_S", 0.5)
    monkeypatch.setattr(hosts, "_PATIENCE_FACTOR", 0)
    with pytest.raises(Problem, match="Step 'faulty_projection' hung"):
        SCAN.volume(threads, steps=steps)


@pytest.mark.parametrize(
    ("steps", "why"),
    [
        (["absent"], "'absent' is not installed. The steps are: .*flip"),
        (["missing"], "'missing' cannot be loaded: AttributeError"),
        (["bare"], "'bare' must be a function with a `version`"),
        (["roll"], "'roll' does not take these values: missing a required argument: 'by'"),
        (["flip", "shade"], "those on slices must come last: flip"),
    ],
)
def test_steps_that_cannot_be_called_are_refused(threads, steps, why):
    with pytest.raises(Problem, match=why) as raised:
        tried(tuple(map(Step.of, steps)), SIZES, threads.hosts)
    assert raised.value.code == "invalid"


def test_another_version_or_other_bytes_make_another_engine(threads, monkeypatch):
    def trial():
        return tried((Step("scale_slice"),), SIZES, threads.hosts)

    found = [trial(), trial()]
    for name, value in (("EXAMPLES_SKEW", "1e-6"), ("EXAMPLES_VERSION", "2")):
        monkeypatch.setenv(name, value)
        found.append(trial())
    first, again, *others = (engine_with("fourier", steps) for steps in found)
    assert first == again and len({first, *others}) == 3
    with engine.Threads(1) as fresh, pytest.raises(Problem, match=r"is now at version 2, not 1\.0"):
        SCAN.volume(fresh, steps=found[0])


@pytest.mark.parametrize("sweep", [None, Sweep(row=3, setting="steps.scale_slice.factor", values=(2,))])
def test_code_that_is_replaced_under_its_version_makes_only_the_slices_of_its_own_trial(threads, monkeypatch, sweep):
    def made(steps, threads=threads):
        settings = SCAN.settings.changed({"steps": steps})
        if sweep:
            return next(engine.reconstruct_sweep(settings, SCAN.read_band, threads, sweep)).tobytes()
        return next(engine.reconstruct(settings, SCAN.read_band, threads, range(3, 4))).tobytes()

    asked = (Step("scale_slice", {"factor": 3}),)
    old = tried(asked, SIZES, threads.hosts)
    before = made(old)
    monkeypatch.setenv("EXAMPLES_SKEW", "0.5")
    new = tried(asked, SIZES, threads.hosts)
    with engine.Threads(1) as fresh:
        assert made(new) == made(new, fresh) != before == made(old)
        with pytest.raises(Problem, match="has been replaced"):
            made(old, fresh)
