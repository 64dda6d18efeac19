"""The tests of the native code again, under the address and undefined-behaviour sanitizers."""

import os
import shutil
import subprocess
import sys
import sysconfig
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import slicefarm

HERE = Path(__file__)
FLAGS = ["-O1", "-g1", "-ffp-contract=off", "-Wno-psabi", "-fno-sanitize-recover=all", "-fPIC"]
SANITIZERS = "-fsanitize=address,undefined,float-cast-overflow"
MOSTLY_NUMPY = (
    *("test_advice.py", "test_beam_change.py", "test_center.py", "test_check.py", "test_footprint.py"),
    *("test_limits.py", "test_mixups.py", "test_partial_turns.py", "test_periodic.py", "test_resampling.py"),
    *("test_rings.py", "test_tilt_sweep.py", "steps/test_pairs.py"),
    *("steps/test_helix_costs.py", "steps/test_hosts.py", "steps/test_properties.py", "steps/test_true_rings.py"),
)
"""Slow under the sanitizers, so they run there only with SLICEFARM_LONG=1."""
SELECTION = "not (algotom or footprint_covers or test_half_acquisition and (centre_is_found or find_the_centre))"
"""The same goes for these single tests."""
OTHERS = (
    *("blobs/test_bands.py", "blobs/test_chunks.py", "blobs/test_layers.py", "blobs/test_row_kernels.py"),
    *("blobs/test_slices.py", "net/test_wires.py", "store/test_disk.py", "store/test_recent.py"),
    "viewing/test_planes.py",
)
LOADS_CPP = "test_against_nabu.py"
"""nabu imports matplotlib, whose C++ exceptions crash a preloaded address sanitizer."""


def gcc(*arguments):
    subprocess.run(["gcc", *FLAGS, SANITIZERS, f"-I{sysconfig.get_path('include')}", *arguments], check=True)


def ignoring(*names):
    return [f"--ignore={HERE.parent / name}" for name in (HERE.name, LOADS_CPP, *names)]


def run_sanitized(tmp_path, *tests):
    package = shutil.copytree(
        Path(slicefarm.__file__).parent, tmp_path / "slicefarm", ignore=shutil.ignore_patterns("*.so", "__pycache__")
    )
    cores = min(6, len(os.sched_getaffinity(0)))
    with ThreadPoolExecutor(cores) as pool:
        list(pool.map(lambda source: gcc("-c", source, "-o", source.with_suffix(".o")), package.rglob("*.c")))
    for folder in package.rglob("native"):
        gcc("-shared", *folder.glob("*.o"), "-o", folder.with_name("_native.abi3.so"))
    environment = os.environ | {
        "PYTHONPATH": str(tmp_path),
        "LD_PRELOAD": subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip(),
        "ASAN_OPTIONS": "detect_leaks=0",  # Python does not free everything when it exits.
        "PYTHONMALLOC": "malloc",  # Small tables get guards too.
    }

    def python(*arguments):
        result = subprocess.run([sys.executable, *arguments], env=environment, text=True, capture_output=True)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    module = package / "engine" / "_native.abi3.so"
    assert python("-c", "from slicefarm.engine import _native; print(_native.__file__)").strip() == str(module)
    # In one process, this would outlast all other tests together.
    jobs = ["-n", str(cores), "--dist", "worksteal", "--timeout=900"]
    print(python("-m", "pytest", "-qx", "--capture=sys", "--durations=10", *jobs, *tests))


@pytest.mark.timeout(1200)  # It runs a whole folder of tests, several times slower than usual.
@pytest.mark.long
def test_the_native_code_is_clean_under_the_sanitizers(tmp_path):
    codec = (HERE.parents[1] / name for name in OTHERS)
    run_sanitized(tmp_path, "-k", SELECTION, *ignoring(*MOSTLY_NUMPY), HERE.parent, *codec)


@pytest.mark.skipif(not os.environ.get("SLICEFARM_LONG"), reason="A long run. Set SLICEFARM_LONG=1 for it")
@pytest.mark.timeout(3600)
def test_it_is_clean_in_the_slow_tests_too(tmp_path):
    names = (Path(name).name for name in MOSTLY_NUMPY)
    run_sanitized(tmp_path, "-k", " or ".join([f"not ({SELECTION})", *names]), *ignoring(), HERE.parent)
