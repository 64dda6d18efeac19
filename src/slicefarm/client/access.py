"""The part of `cluster.json` that a client needs."""

import os
from pathlib import Path
from typing import Annotated

import msgspec

from slicefarm.model.config import CLUSTER_VARIABLE, ClusterConfig
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import invalid
from slicefarm.net.tls import authorities

_Url = Annotated[str, msgspec.Meta(pattern="^https?://[^/ ]")]


class Access(msgspec.Struct, frozen=True, omit_defaults=True):
    endpoints: Annotated[list[_Url], msgspec.Meta(min_length=1)]
    token: Annotated[str, msgspec.Meta(pattern=r"^[!-~]+\Z")]
    authority: str | None = None
    """The PEM text of those that vouch for the cluster's certificates. Defaults to the system's authorities."""


def operator_access(config: ClusterConfig, lasting: bool = False) -> Access:
    """A `lasting` token is the next secret's, if there is one. Only nodes that were restarted with that know it."""
    credentials = config.credentials[-1] if lasting else Credentials(config.secret)
    endpoints = [node.url for node in config.coordinators]
    return Access(endpoints, credentials.operator_token, authorities(config))


def load_access(path: Path | str | None) -> Access:
    if path is None and not (path := os.environ.get(CLUSTER_VARIABLE)):
        raise invalid(f"Give the path of a cluster.json, or set {CLUSTER_VARIABLE} to it.")
    try:
        return msgspec.json.decode(Path(path).read_text("utf-8-sig"), type=Access)
    except FileNotFoundError as error:
        advice = "`slicefarm up` writes its cluster.json once it is ready, and removes it when it stops."
        raise invalid(f"Cannot use {path}, which does not exist. {advice}") from error
    except (OSError, UnicodeError, RecursionError, msgspec.DecodeError) as error:
        source = "`slicefarm up`, `slicefarm describe` or `slicefarm token --out`"
        raise invalid(f"Cannot use {path}: {error}. Give a cluster.json from {source}.") from error
