import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from experiments.dask.saved import SavedFrames
from slicefarm.model.records import Record
from slicefarm.sources.synthetic import synthetic_settings

ROOT = Path(__file__).parents[2]


@pytest.fixture
def rehearse(tmp_path):
    pytest.importorskip("distributed", reason="Dask comes with the `experiments` extra")
    first_port = 9400 + 10 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))

    def run(*flags):
        command = [sys.executable, "-m", "experiments.rehearse", "experiments.dask", f"--data-in={tmp_path}"]
        sizes = ["--worker-hosts=2", "--cores=1", "--rows=29", "--columns=64", "--angles=100", "--chunk-angles=32"]
        return subprocess.run(
            [*command, *sizes, f"--port={first_port}", "--json", *flags], cwd=ROOT, capture_output=True, text=True
        )

    return run


@pytest.mark.parametrize(
    "flags",
    [
        ["--mode=after", "--tolerance=0"],
        ["--mode=during", "--flats-last"],
        ["--mode=during", "--fault=pause", "--fault-at-s=-0.5", "--worker-ttl-s=1"],
    ],
    ids=" ".join,
)
def test_dask_makes_the_reference_slices(rehearse, flags):
    ended = rehearse(*flags, "--timeout-s=100")
    assert ended.returncode == 0, ended.stderr
    assert json.loads(ended.stdout)["verdict"] == {"checked_slices": 29, "wrong_slices": [], "compared": "bytes"}


def test_every_machine_stops_and_says_why_when_the_time_is_up(rehearse):
    ended = rehearse("--mode=during", "--fault=pause", "--fault-at-s=-0.5", "--timeout-s=3")
    assert ended.returncode == 1
    assert ended.stderr.count("gave up: Gave up on bench/scan-0 after 3 s") == 6


def test_chunks_cover_every_frame_once_in_the_order_that_the_engine_needs():
    settings = synthetic_settings(8, 16, 10, 5, 2)
    frames = SavedFrames(settings, {place: Record("0a", ("x", "y")) for place in settings.frame_slots()})
    chunks = [SavedFrames.unpacked(frames.packed()).chunk(span) for span in frames.spans(4)]
    assert [len(chunk.holders) for chunk in chunks] == [2, 4, 1, 4, 4, 2]
    names = [name for chunk in chunks for name in chunk.holders]
    assert names == [f"{place.replace('/', '.')}.0a" for place in settings.frame_slots()]
