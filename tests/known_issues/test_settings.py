"""Settings that are passed on, and steps."""

import contextlib
from types import SimpleNamespace

import msgspec
import numpy as np

from slicefarm.cli.settings import in_file
from slicefarm.engine.steps.stages import called_once
from slicefarm.model.errors import Problem
from slicefarm.model.flips import FLIPPED_BACK, LEFT_TO_RIGHT, upright
from slicefarm.model.recipe import Recipe
from slicefarm.model.steps import Step
from tests.coordinator.stage import settings
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_the_centre_in_a_flipped_scans_recipe_is_not_given_to_an_unflipped_one(tmp_path):
    tuned = msgspec.structs.replace(settings(), center=3.0, notes=(f"It is flipped {LEFT_TO_RIGHT}, {FLIPPED_BACK}.",))
    (file := tmp_path / "recipe.json").write_bytes(
        msgspec.json.encode(Recipe(id="a", settings=tuned, engine="", software=""))
    )
    with contextlib.suppress(Problem):
        passed_on = upright(in_file(file, ()), (), tuned.rows, tuned.columns)
        with the_bug():
            assert passed_on["center"] == tuned.columns - 1 - 3.0


@open_bug
def test_a_step_that_is_random_only_on_some_slices_fails_its_scan():
    noise, has_failed = np.random.default_rng(1), False
    hosts = SimpleNamespace(call=lambda _, stack: stack * (1 + noise.random()))
    try:
        for number, value in enumerate([0, 0, 1]):
            called_once(hosts, Step("fickle"), number, np.full((8, 8), value, np.float32))
    except Problem:
        has_failed = True
    with the_bug():
        assert has_failed
