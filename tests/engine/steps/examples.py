"""Steps for tests. `install` makes them entry points."""

import os
import time
from pathlib import Path

import numpy as np

VERSION = os.environ.get("EXAMPLES_VERSION", "1.0")
SKEW = float(os.environ.get("EXAMPLES_SKEW", 0))


def step(stage, margin_rows=0):
    def decorate(function):
        function.stage, function.version, function.margin_rows = stage, VERSION, margin_rows
        return function

    return decorate


def _scaling(stage):
    return step(stage)(lambda data, factor=1: data * (factor + SKEW))


scale_projection, scale_sinogram, scale_slice = map(_scaling, ("projection", "sinogram", "slice"))


@step("projection", margin_rows=2)
def blur_rows(data):
    rows = np.pad(data, [(2, 2), (0, 0)], "reflect")
    return (rows[:-4] + rows[2:-2] + rows[4:]) / 3


@step("projection")
def shade(data):
    """Its result would show how the rows are cut up."""
    return data - data.mean() / 4


@step("sinogram")
def roll(data, by):
    return np.roll(data, by, axis=0)


@step("slice")
def flip(data):
    return data[::-1]


@step("projection")
def slow(data, seconds):
    time.sleep(seconds)
    return data


@step("slice")
def stuck(data, pid_file):
    """It is slow on the sample, and so is waited for long."""
    if data.flat[0] == 0 == data.min():
        return slow(data, 2.1)
    Path(pid_file).write_text(str(os.getpid()))
    return slow(data, 3600)


@step("slice")
def gated(data, gate):
    """It makes that file, and waits until something is written there."""
    Path(gate).open("a").close()
    while not Path(gate).read_text():
        time.sleep(0.01)
    return data


@step("slice")
def quoting(data, text):
    raise ValueError(text)


def _faulty(stage):
    @step(stage)
    def faulty(data, how, spares_sample=False):
        if spares_sample and data.flat[0] == 0 == data.min():
            return data
        if how == "raises":
            raise ValueError("no mask for this detector")
        if how == "garbles":
            raise OSError(os.fsdecode(b"caf\xe9") + "!" * 100_000)
        if how == "hangs":
            time.sleep(3600)
        if how == "crashes":
            os.abort()
        if how == "exits":
            os._exit(3)
        drawn = data + int.from_bytes(os.urandom(2)) / 1e4
        return {"nan": data * np.nan, "shape": data[1:], "none": None, "random": drawn}[how]

    return faulty


faulty_projection, faulty_sinogram, faulty_slice = map(_faulty, ("projection", "sinogram", "slice"))


def bare(data):
    return data


def install(folder):
    """Returns that folder, which must be on the path."""
    (info := folder / "examples-1.0.dist-info").mkdir(parents=True)
    (folder / "step_examples.py").write_text(Path(__file__).read_text())
    (info / "METADATA").write_text("Metadata-Version: 2.1\nName: examples\nVersion: 1.0\n")
    names = [name for name, value in globals().items() if hasattr(value, "stage")]
    lines = [f"{name} = step_examples:{name}" for name in [*names, "bare", "missing"]]
    (info / "entry_points.txt").write_text("\n".join(["[slicefarm.steps]", *lines]))
    return folder
