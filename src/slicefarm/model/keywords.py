"""Settings as a program gives them, which may hold paths, ranges and numpy's numbers."""

import os
from collections.abc import Mapping
from typing import Any, TypeVar

import msgspec

from slicefarm.model.errors import invalid

T = TypeVar("T")


def converted(keywords: Mapping[str, Any], kind: type[T], where: str) -> T:
    try:
        return msgspec.convert(msgspec.to_builtins(keywords, enc_hook=_plain), kind)
    except (msgspec.ValidationError, TypeError) as error:
        raise invalid(f"{where} has a wrong value: {error}.") from None


def _plain(value: Any) -> Any:
    if isinstance(value, range):
        return list(value)
    return value.tolist() if hasattr(value, "tolist") else os.fspath(value)
