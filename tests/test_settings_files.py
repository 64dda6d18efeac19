"""Settings from a file."""

import msgspec
import pytest
import typer

from slicefarm import cli
from slicefarm.cli.settings import in_file, in_turn
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import CenterSearch, Origin, Recipe, Rerun, Sweep
from slicefarm.model.scan import ScanSettings

TOML = '# Für Gestein\nfilter = "hann"\nring-strength = 2\nskip_flats = [0, 1]\n'
SETTINGS = ScanSettings(
    rows=2, columns=9, angles_deg=(0, 60, 120), flats=3, center=4.5, center_guess=4, filter="hann", skip_flats=(1,)
)


def read(tmp_path, content, name="settings.toml", without=()):
    (path := tmp_path / name).write_bytes(content)
    return in_file(path, without)


def saved(tmp_path, **fields):
    recipe = Recipe(
        id="1", settings=SETTINGS.changed({"shifts_px": [(0, 0), (1, 0), (2, 0)]}), engine="", software="", **fields
    )
    found = read(tmp_path, msgspec.json.encode(recipe), "rock.recipe.json")
    assert found == read(tmp_path, msgspec.json.encode({"recipe": recipe, "warnings": []}), "rock.npy.json")
    return found


def rerun_with(**asked):
    return Origin(scan="g/a", scan_id="2", rows=2, asked=Rerun(**asked))


@pytest.mark.parametrize("content", [TOML.encode(), TOML.replace("\n", "\r\n").encode("utf-8-sig"), TOML[:-1].encode()])
def test_a_file_is_read_as_people_save_it(tmp_path, content):
    assert read(tmp_path, content) == {"filter": "hann", "ring_strength": 2, "skip_flats": (0, 1)}


@pytest.mark.parametrize(
    ("content", "words"),
    [
        (b"remove_ring = true", "nearest is remove_rings"),
        (b"centre = 3", "nearest is center."),
        (b'filter = "han"', "filter"),
        (b"bin = 1.5", "bin"),
        (b"tilt_deg = nan", "from -10 to 10"),
        (b"tilt_deg = 1\ntilt-deg = 2", "twice"),
        (b"turn = 1", "does not take"),
        (b"filter: hann", "line 1"),
        (TOML.encode("utf-16"), "not UTF-8"),
    ],
)
def test_a_wrong_file_is_refused_by_its_cause(tmp_path, content, words):
    with pytest.raises(Problem, match=words):
        read(tmp_path, content, without=["turn"])


def test_a_recipe_gives_neither_its_lists_of_frames_nor_a_centre_that_was_searched_for(tmp_path):
    found = saved(tmp_path, search=CenterSearch(center=4.5, spread=0, by_row={0: 4.5}))
    assert found["filter"] == "hann" and not found.keys() & {"center", "center_guess", "skip_flats", "shifts_px"}
    assert saved(tmp_path)["center"] == 4.5


def test_a_reruns_recipe_gives_only_a_centre_that_it_was_given(tmp_path):
    assert "center" not in saved(tmp_path, origin=rerun_with())
    assert saved(tmp_path, origin=rerun_with(center=4.5))["center"] == 4.5
    with pytest.raises(Problem, match="sweep"):
        saved(tmp_path, origin=rerun_with(sweep=Sweep(row=0, centers=(4.5, 5))))


def test_later_sources_override_earlier_ones_and_add_nothing():
    earlier = {"remove_rings": True, "ring_strength": 3, "filter": "hann", "center_guess": 4}
    assert in_turn(earlier, {"remove_rings": False}, {"center": 5}) == {
        "remove_rings": False,
        "filter": "hann",
        "center": 5,
    }
    assert in_turn({}, {}, {"turn": 1}) == {"turn": 1}


def test_no_setting_s_flag_hides_one_of_a_command():
    commands = [typer.main.get_command(cli.app)]
    for command in commands:
        commands += getattr(command, "commands", {}).values()
        flags = [flag for one in command.params for flag in (*one.opts, *one.secondary_opts)]
        assert len(flags) == len(set(flags)), command.name
    assert len(commands) > 20
