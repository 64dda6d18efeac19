"""Settings that come from elsewhere: a TOML file, a saved recipe, or another scan."""

import logging
import tomllib
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

import msgspec

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.processing import FRAMES, SETTINGS, Changes, Numbers, given, merged, require_known, require_within
from slicefarm.model.recipe import Recipe
from slicefarm.net.event_loop import run_loop

log = logging.getLogger(__name__)

_MOST_BYTES = 1 << 26
_OF_ITS_FRAMES = {
    "turn",
    "shifts_px",
    "helical_rows_per_turn",
    *(name for name, (kind, about) in SETTINGS.items() if (kind, about.panel) == (Numbers, FRAMES)),
}
_OFF = {"paganin": 0.0, **dict.fromkeys(("distortion", "beam_hardening", "steps"), ())}
"""A recipe has None for these, which would leave them as they are in a re-run."""
_STAND_INS = {
    "center_from": ("center", "center_guess"),
    "around": ("center",),
    "flats_from": ("closing_flats",),
    "flat_value": ("closing_flats",),
}


def in_turn(*sources: dict[str, Any]) -> dict[str, Any]:
    """Each overrides those before it. None takes a setting away, and so does a later guess a centre."""
    settings: dict[str, Any] = {}
    for source in sources:
        settings = merged(settings, {"center": None} | source if source.get("center_guess") is not None else source)
    return {name: settings[name] for source in sources for name in source if settings[name] is not None}


def replaced_by(flags: Mapping[str, Any]) -> dict[str, None]:
    """A source for `in_turn`, from those of a command's flags that are no settings but stand in for some."""
    return {name: None for flag, names in _STAND_INS.items() if flags.get(flag) is not None for name in names}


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
    return _of_recipe(path, recipe, _was_center_given(recipe), without)


def of_scan(scan: str, cluster: Path | str | None, without: Collection[str]) -> dict[str, Any]:
    from slicefarm.client import AsyncClient
    from slicefarm.client.origins import name_now

    async def ask() -> dict[str, Any]:
        async with AsyncClient.from_file(cluster) as client:
            recipe = await client.recipe(scan)
            if (was_given := _was_center_given(recipe)) is None and (origin := recipe.origin):
                try:
                    source = await name_now(client, origin.scan, origin.scan_id)
                    was_given = _was_center_given(await client.recipe(source))
                except Problem as problem:
                    if problem.code not in ("deleted", "unknown_scan"):
                        raise
        return _of_recipe(scan, recipe, was_given, without)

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


def _was_center_given(recipe: Recipe) -> bool | None:
    """And not searched for, by this scan or by one that it is a re-run of. None if that is not recorded."""
    if recipe.search or recipe.settings.center is None:
        return False
    if not (origin := recipe.origin) or not origin.scan_id or origin.asked.center is not None:
        return True
    return None if origin.had_center is msgspec.UNSET else origin.had_center


def _of_recipe(name: object, recipe: Recipe, with_center: bool | None, without: Collection[str]) -> dict[str, Any]:
    if recipe.origin and recipe.origin.asked.sweep:
        raise invalid("A sweep has several values of one setting. Take the settings of a re-run with the best one.")
    if with_center is None and "center" not in without:
        text = (
            "%s does not say whether its centre was searched for, so that is not passed on. To use it, add --center %s."
        )
        log.warning(text, name, recipe.settings.center)
    settings = _OFF | given(recipe.settings)
    if settings["remove_rings"]:
        settings = {"ring_strength": 1.0, "ring_method": "average"} | settings
    left_out = {*without, *_OF_ITS_FRAMES, *(() if with_center else ("center",))}
    if not with_center and settings.get("center_guess") == (recipe.settings.columns - 1) / 2:
        left_out.add("center_guess")  # The search began in the middle, as it does without a guess.
    return {name: value for name, value in settings.items() if name not in left_out}
