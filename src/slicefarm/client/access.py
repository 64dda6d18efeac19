"""The part of `cluster.json` that a client needs."""

from pathlib import Path
from typing import Annotated

import msgspec

from slicefarm.model.errors import invalid

_Url = Annotated[str, msgspec.Meta(pattern="^https?://[^/ ]")]


class Access(msgspec.Struct, frozen=True):
    endpoints: Annotated[list[_Url], msgspec.Meta(min_length=1)]
    token: Annotated[str, msgspec.Meta(pattern=r"^[!-~]+\Z")]


def load_access(path: Path) -> Access:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Access)
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise invalid(f"Cannot use {path}: {error}. Give the cluster.json that `slicefarm up` writes.") from error
