"""The records that lie beside a `.npy` volume: an export's metadata, or the recipe from `reconstruct`.

Either can outlive its volume. So whoever puts a new volume there first removes the other command's record.
"""

import contextlib
from pathlib import Path
from typing import TypeVar

import msgspec

from slicefarm.model.errors import Problem
from slicefarm.model.paths import is_file
from slicefarm.model.recipe import Recipe

T = TypeVar("T")


class _Metadata(msgspec.Struct):
    """Enough of an export's to know it by."""

    request: dict[str, object]
    recipe: Recipe


def recipe_path(volume: Path) -> Path:
    return volume.with_suffix(".recipe.json")


def metadata_path(volume: Path) -> Path:
    return volume.with_name(f"{volume.name}.json")


def own_recipe(volume: Path) -> Recipe | None:
    """Unlike a cluster's, its origin is a file, which has no id."""
    recipe = _decoded(recipe_path(volume), Recipe)
    return recipe if recipe and recipe.origin and not recipe.origin.scan_id else None


def remove_recipe(volume: Path) -> None:
    if own_recipe(volume):
        recipe_path(volume).unlink()


def remove_metadata(volume: Path) -> None:
    if _decoded(metadata_path(volume), _Metadata):
        metadata_path(volume).unlink()


def _decoded(path: Path, kind: type[T]) -> T | None:
    with contextlib.suppress(msgspec.DecodeError, UnicodeError, Problem):
        return msgspec.json.decode(path.read_bytes() if is_file(path) else b"", type=kind)
    return None
