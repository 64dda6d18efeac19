"""Settings that come from elsewhere: a TOML file, a saved recipe, or another scan."""

import functools
import tomllib
from collections.abc import Collection
from pathlib import Path
from typing import Any

import msgspec

from slicefarm.model.errors import invalid
from slicefarm.model.processing import FRAMES, SETTINGS, Changes, Numbers, given, merged, require_known, require_within
from slicefarm.model.recipe import Recipe
from slicefarm.net.event_loop import run_loop

_MOST_BYTES = 1 << 26
_OF_ITS_FRAMES = {
    "turn",
    "shifts_px",
    "helical_rows_per_turn",
    *(name for name, (kind, about) in SETTINGS.items() if (kind, about.panel) == (Numbers, FRAMES)),
}
_OFF = {"paganin": 0.0, **dict.fromkeys(("distortion", "beam_hardening", "steps"), ())}
"""A recipe has None for these, which would leave them as they are in a re-run."""


def in_turn(*sources: dict[str, Any]) -> dict[str, Any]:
    """Each overrides those before it."""
    settings = functools.reduce(merged, sources)
    return {name: settings[name] for source in sources for name in source if settings[name] is not None}


def in_file(path: Path, without: Collection[str]) -> dict[str, Any]:
    """A name that ends in .json has a recipe, or an export's metadata. Any other has TOML."""
    with path.open("rb") as file:
        if len(content := file.read(_MOST_BYTES + 1)) > _MOST_BYTES:
            raise invalid(f"{path} has over {_MOST_BYTES >> 20} MB, which is too much for settings.")
    try:
        text = content.decode("utf-8-sig")
        if path.suffix.lower() != ".json":
            return _named(path, tomllib.loads(text), without)
        saved = msgspec.json.decode(text, type=dict[str, Any])
        recipe = msgspec.convert(saved.get("recipe", saved), Recipe, str_keys=True)
    except UnicodeError:
        raise invalid(f"{path} is not UTF-8 text. Save it as that.") from None
    except (tomllib.TOMLDecodeError, msgspec.DecodeError, RecursionError) as error:
        raise invalid(f"{path} has neither settings in TOML nor, as .json, a recipe: {error}") from None
    return _of_recipe(recipe, _was_center_given(recipe), without)


def of_scan(scan: str, cluster: Path | str | None, without: Collection[str]) -> dict[str, Any]:
    from slicefarm.client import AsyncClient
    from slicefarm.client.origins import name_now

    async def ask() -> dict[str, Any]:
        async with AsyncClient.from_file(cluster) as client:
            recipe = chose_center = await client.recipe(scan)
            if (origin := recipe.origin) and origin.asked.center is None and not origin.asked.sweep:
                source = await name_now(client, origin.scan, origin.scan_id)
                chose_center = await client.recipe(source) if source else recipe
        return _of_recipe(recipe, not recipe.search and _was_center_given(chose_center), without)

    return run_loop(ask())


def _named(path: Path, table: dict[str, Any], without: Collection[str]) -> dict[str, Any]:
    settings: dict[str, Any] = {}
    for key, value in table.items():
        require_known([name := key.replace("-", "_")], SETTINGS, str(path))
        if name in without:
            raise invalid(f"{path} has {name}, which this command does not take.")
        if name in settings:
            raise invalid(f"{path} has {name} twice.")
        settings[name] = value
    try:
        settings = given(msgspec.convert(settings, Changes))
    except msgspec.ValidationError as error:
        raise invalid(f"{path} has a wrong value: {error}.") from None
    for name, value in settings.items():
        if within := SETTINGS[name][1].within:
            require_within(f"{name} in {path}", value, *within)
    return settings


def _was_center_given(recipe: Recipe) -> bool:
    """A re-run does not record how its original came by the centre."""
    is_rerun = recipe.origin and recipe.origin.scan_id
    return recipe.origin.asked.center is not None if recipe.origin and is_rerun else not recipe.search


def _of_recipe(recipe: Recipe, with_center: bool, without: Collection[str]) -> dict[str, Any]:
    if recipe.origin and recipe.origin.asked.sweep:
        raise invalid("A sweep has several values of one setting. Take the settings of a re-run with the best one.")
    settings = _OFF | given(recipe.settings)
    if settings["remove_rings"]:
        settings = {"ring_strength": 1.0, "ring_method": "average"} | settings
    left_out = {*without, *_OF_ITS_FRAMES, *(() if with_center else ("center",))}
    if not with_center and settings.get("center_guess") == (recipe.settings.columns - 1) / 2:
        left_out.add("center_guess")  # The search began in the middle, as it does without a guess.
    return {name: value for name, value in settings.items() if name not in left_out}
