"""Runs the commands on the tutorial's own page."""

import re
import shlex
import shutil
from pathlib import Path

import numpy as np

from tests.engine.test_samples import PASS_MARK, distance
from tests.export.readers import assert_holds
from tests.system.commands import slicefarm, up

PAGE = (Path(__file__).parents[2] / "docs/tutorial.md").read_text()


def blocks(language):
    return [line for block in re.findall(rf"```{language}\n(.*?)```", PAGE, re.DOTALL) for line in block.splitlines()]


def without_figures(line):
    return re.sub(r"[\d.]+", "0", line)


def test_the_tutorial_ends_with_a_centred_volume(shared, tmp_path, monkeypatch):
    shutil.copy(shared / "data/pin/pin.nx", tmp_path)
    start, export, *commands = map(shlex.split, blocks("sh"))
    assert start[:3] == ["slicefarm", "up", "--dir"] and export[0] == "export"
    monkeypatch.setenv(*export[1].split("="))
    printed = []
    with up(tmp_path / start[3], *start[4:]):
        for program, *arguments in commands:
            result = slicefarm(*arguments, cwd=tmp_path)
            assert (program, result.returncode) == ("slicefarm", 0), result.stderr
            printed += result.stdout.splitlines()

    assert set(map(without_figures, blocks("text"))) <= set(map(without_figures, printed))
    assert 85.25 <= float(re.search(r"Centre +([\d.]+), found", "\n".join(printed))[1]) <= 86.1
    assert "Slices    16 of 16 final, each 448 x 448" in printed
    before, after = np.float64(re.findall(r"--stage-um (\S+) (\S+)", PAGE))
    moves = np.float64(re.findall(r"move x by (\S+) um .* y by (\S+) um", "\n".join(printed))[-1])
    assert np.abs(before + moves - after).max() < 0.15
    assert float(re.findall(r"([\d.]+) pixels off the axis", "\n".join(printed))[-1]) < 0.2
    pictures = {path.name for path in (tmp_path / "pin-sweep-70").glob("*.png")}
    assert len(pictures) == 13 and pictures >= set(re.findall(r"center_[\d.]+png", PAGE))
    volume = np.load(tmp_path / "pin.npy")
    for out in ("pin-tiffs", "pin.zarr"):
        assert assert_holds(tmp_path / out, volume)["recipe"]["settings"]["center"] == 85.5
    for row in (70, 100):
        assert distance(volume[row], f"pin/ref_row{row}.npy", 85.5) < PASS_MARK
