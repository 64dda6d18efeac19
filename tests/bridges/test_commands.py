"""What is refused at the start, before there are frames to lose."""

import json
import subprocess
import sys

import pytest

from tests.system.commands import refusal


@pytest.fixture
def flags(cluster_file, bridges):
    return "--cluster", cluster_file, "--spool", bridges.spool, "--group", "g"


@pytest.mark.parametrize(("extra", "module"), [("dectris", "zmq"), ("dectris", "cbor2"), ("pva", "p4p")])
def test_a_missing_extra_is_named(extra, module):
    program = f"import sys; sys.modules[{module!r}] = None; from slicefarm.cli import main; main()"
    argv = [sys.executable, "-c", program, "bridge", extra, "127.0.0.1", "--cluster", "none", "--group", "g"]
    result = subprocess.run(argv, capture_output=True, text=True)
    assert result.returncode == 1 and f"pip install '.[{extra}]'" in result.stderr


@pytest.mark.parametrize(
    ("mistake", "words"),
    [
        (["--order", "flats,darks"], "--order must list projections once"),
        (["--prefix", "a/b"], "cannot be a group or scan name"),
        (["--center", "nan"], "center is nan"),
        (["--center", 3, "--center-from", "previous"], "either --center or --center-from"),
        (["--flats-from", "g/none"], "No scan named 'g/none'"),
    ],
)
def test_a_mistake_in_the_options(flags, dectris, mistake, words):
    assert words in refusal("bridge", "dectris", dectris.address, *flags, *mistake)


def test_a_pva_bridge_needs_the_angles():
    assert "Give --tomoscan, or --angles" in refusal(
        "bridge", "pva", "camera:Image", "--cluster", "none", "--group", "g"
    )


@pytest.mark.parametrize("mistake", [["ImageMode"], ["=2"], ["ImageMode=2", "--no-live-view"]])
def test_a_mistake_in_the_mark_of_live_view(mistake):
    words = "bridge", "pva", "camera:Image", "--tomoscan", "tomo:", "--cluster", "none", "--group", "g"
    assert "--live-view NAME=VALUE" in refusal(*words, "--live-view", *mistake)


def test_a_wrong_token(farm, flags, dectris, tmp_path):
    (tmp_path / "wrong.json").write_text(json.dumps({"endpoints": farm.endpoints, "token": "wrong"}))
    assert "token" in refusal("bridge", "dectris", dectris.address, *flags, "--cluster", tmp_path / "wrong.json")


def test_two_bridges_cannot_share_a_spool(farm, flags, bridges, dectris):
    bridges.connect(farm, "dectris", dectris.address)
    assert "Another bridge is using" in refusal("bridge", "dectris", dectris.address, *flags)


def test_a_folder_of_someones_frames_is_not_taken_for_a_spool(flags, bridges, dectris):
    (bridges.spool / "frames").mkdir(parents=True)
    assert "is no spool" in refusal("bridge", "dectris", dectris.address, *flags)
