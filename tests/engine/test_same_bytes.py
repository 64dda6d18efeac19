import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from numpy._core._multiarray_umath import __cpu_dispatch__

from slicefarm.engine import RunningSum, Threads, fingerprint, instruction_sets, reconstruct, reference, running_sum
from slicefarm.model.scan import FRAME_KINDS, PIXEL_BYTES
from tests.engine.scans import noisy_scan, slices_of

FINGERPRINT = "fourier-11:29514d537fa915de"
"""If a change alters this, it alters slices: give the engine a new version too."""


@pytest.mark.parametrize("instruction_set", instruction_sets())
def test_the_fingerprint_is_pinned(instruction_set):
    assert fingerprint(instruction_set) == FINGERPRINT


def without_cpu_features(program):
    plain = {
        "NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__),
        "OPENBLAS_CORETYPE": "Nehalem",
        "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-AVX2,-AVX512F",
    }
    return subprocess.check_output([sys.executable, "-c", program], env=os.environ | plain, text=True).strip()


def test_the_fingerprint_does_not_depend_on_the_cpu_features_that_numpy_and_libm_use():
    assert (
        without_cpu_features("from slicefarm.engine import fingerprint; print(fingerprint('portable'))") == FINGERPRINT
    )


def test_no_bit_of_a_match_in_the_centre_search_depends_on_them_either(capsys):
    program = """
from slicefarm.engine import find_center
from slicefarm.engine.center import mirror
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
scan, matches, match = SyntheticScan(synthetic_settings(24, 700, 500)), [], mirror.Mirroring._match
mirror.Mirroring._match = lambda *arguments: matches.append(found := match(*arguments)) or found
print(find_center(scan.settings, scan.read_band), sorted(matches))
mirror.Mirroring._match = match
"""
    exec(program, {})
    printed = capsys.readouterr().out.strip()
    assert printed.count("evidence") > 20
    assert without_cpu_features(program) == printed


def test_nor_does_any_bit_of_a_fit_of_the_centre_of_mass(capsys):
    program = """
import numpy as np
from slicefarm.engine.angles import cos_sin
from slicefarm.engine.center.mass import mass_match
angles, columns = np.arange(32) * 5.3, np.arange(2048)
for seed in range(5):
    squares = 300**2 - (columns - 1000.3 - 200 * cos_sin(angles + seed)[0][:, None]) ** 2
    lines = np.sqrt(squares.clip(0)) / -300 + np.random.default_rng(seed).random(squares.shape) / 50 - columns / 1e5
    print(mass_match(angles, lines.astype(np.float32), range(lines.shape[1])))
"""
    exec(program, {})
    printed = capsys.readouterr().out.strip()
    assert printed.count("center=1000.") == 5
    assert without_cpu_features(program) == printed


@pytest.mark.parametrize("instruction_set", instruction_sets())
@pytest.mark.parametrize("dtype", PIXEL_BYTES)
@pytest.mark.parametrize(("rows", "columns"), [(1, 2), (1, 65), (9, 3), (9, 64), (5, 131)])
def test_instruction_sets_agree_with_portable_code_on_one_row_and_frame_at_a_time(
    instruction_set, dtype, rows, columns
):
    scan = noisy_scan(rows, columns, angles=70, dtype=dtype)
    expected = slices_of(*scan, task_rows=1, chunk=1, instruction_set="portable")
    assert expected.any()
    assert slices_of(*scan, threads=3, instruction_set=instruction_set).tobytes() == expected.tobytes()


@settings(deadline=None, max_examples=150)
@given(st.data())
def test_bytes_do_not_depend_on_task_shape_chunks_or_threads(data):
    rows, columns = data.draw(st.integers(1, 35)), data.draw(st.integers(2, 90))
    scan = noisy_scan(
        rows,
        columns,
        angles=data.draw(st.integers(1, 140)),
        dtype=data.draw(st.sampled_from(list(PIXEL_BYTES))),
        center=data.draw(st.floats(0, columns - 1)),
        remove_rings=data.draw(st.booleans()),
        remove_zingers=data.draw(st.booleans()),
        closing_flats=data.draw(st.none() | st.integers(0, 4)),
        ring_strength=data.draw(st.none() | st.floats(1, 8)),
    )
    other = slices_of(
        *scan,
        task_rows=data.draw(st.integers(1, rows)),
        chunk=data.draw(st.integers(1, 140)),
        threads=data.draw(st.integers(1, 9)),
        instruction_set=data.draw(st.sampled_from(instruction_sets())),
    )
    assert other.tobytes() == slices_of(*scan).tobytes()


@pytest.mark.parametrize("columns", [2048, 8192])
def test_instruction_sets_agree_on_wide_detectors(columns):
    scan = noisy_scan(1, columns, angles=4, angles_deg=(45.0, 135.0, 200.3, 270.0))
    expected = slices_of(*scan, threads=2).view(np.uint32)
    for name in instruction_sets()[1:]:
        assert np.array_equal(slices_of(*scan, threads=4, instruction_set=name).view(np.uint32), expected)


def test_a_call_that_takes_several_passes_gives_the_same_bytes(monkeypatch):
    scan = noisy_scan(angles=50)
    expected = slices_of(*scan)
    monkeypatch.setattr(running_sum, "PASS_PIXELS", 1)
    assert slices_of(*scan).tobytes() == expected.tobytes()


@pytest.mark.parametrize(
    "lay_out",
    [
        np.asfortranarray,
        lambda frames: frames[::-1, ::-1].copy()[::-1, ::-1],
        lambda frames: np.frombuffer(b"x" + frames.tobytes(), frames.dtype, offset=1).reshape(frames.shape),
        lambda frames: frames.view(frames.dtype.newbyteorder("<")),
    ],
    ids=["fortran", "backwards", "unaligned", "explicit byte order"],
)
def test_the_frames_layout_in_memory_does_not_matter(lay_out):
    scan, frames = noisy_scan()
    moved = {kind: lay_out(stack) for kind, stack in frames.items()}
    assert slices_of(scan, moved).tobytes() == slices_of(scan, frames).tobytes()


def test_sums_of_different_scans_can_share_busy_threads():
    scans = [noisy_scan(rows=6, columns=columns, angles=150) for columns in (17, 160, 64, 99, 33, 128)]

    def run(scan):
        running = RunningSum(scan[0], 6, threads)
        for kind in FRAME_KINDS:
            for frame in scan[1][kind]:
                running.add(kind, frame[None])
        return np.stack([running.slice(row) for row in range(6)]).tobytes()

    with Threads(16) as threads, ThreadPoolExecutor(len(scans)) as callers:
        assert list(callers.map(run, scans)) == [slices_of(*scan).tobytes() for scan in scans]


@pytest.mark.parametrize("rows", [None, range(3, 10), range(10, 11), range(4, 4)])
def test_the_reference_reads_small_bands_and_yields_the_same_slices_in_order(rows, monkeypatch):
    scan, frames = noisy_scan(rows=11)
    monkeypatch.setattr(reference, "SUM_BYTES", 4 * scan.slice_bytes)
    monkeypatch.setattr(reference, "READ_BYTES", 20 * scan.row_bytes)

    def read_band(kind, indices, band):
        assert len(band) <= 4
        assert len(indices) * len(band) <= 20
        return frames[kind][indices][:, band]

    with Threads(2) as threads:
        found = b"".join(image.tobytes() for image in reconstruct(scan, read_band, threads, rows))
    assert found == slices_of(scan, frames)[list(range(11) if rows is None else rows)].tobytes()


def test_with_spare_memory_many_threads_sum_batches_side_by_side_and_yield_them_in_order(monkeypatch):
    scan, frames = noisy_scan(rows=23)
    monkeypatch.setattr(reference, "SUM_BYTES", 4 * scan.slice_bytes)
    third_has_begun, flaws = threading.Event(), []

    def read_band(kind, indices, band):
        if band.start == 8:
            third_has_begun.set()
        assert band.start or third_has_begun.wait(60)
        return frames[kind][indices][:, band]

    with Threads(13) as threads:
        found = b"".join(image.tobytes() for image in reconstruct(scan, read_band, threads, None, flaws.append, 1e10))
    assert found == slices_of(scan, frames).tobytes() and len(flaws) == 23
