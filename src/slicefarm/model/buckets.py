"""How the configuration names an archive on S3, and the file that tells stores how to reach it."""

import re
from pathlib import Path
from typing import Annotated

import msgspec

_LOCATION = re.compile(r"s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/(?!\.+(?:/|\Z))[\w.=+@-]+)*)/?", re.ASCII)
_ENDPOINT = re.compile(r"https?://([a-z0-9.-]+|\[[0-9a-f:]+\])(:[0-9]{1,5})?/?", re.IGNORECASE)
_Word = Annotated[str, msgspec.Meta(pattern=r"\A[!-~]+\Z")]


class S3Access(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """It has a file of its own, since the configuration goes to workers too."""

    endpoint: str
    access_key: _Word
    secret_key: _Word
    region: _Word = "us-east-1"
    authority: str | None = None
    """A PEM file with the root that signed the server's certificate, unless that is a public one."""

    def __post_init__(self) -> None:
        if not _ENDPOINT.fullmatch(self.endpoint):
            raise ValueError("endpoint must be like https://s3.example.org or http://host:9000, with no bucket")


def is_url(location: object) -> bool:
    """As against a folder's path."""
    return bool(re.match(r"\w+:/", str(location)))


def bucket_and_prefix(location: str) -> tuple[str, str]:
    """The prefix is empty, or ends in a slash."""
    if not (found := _LOCATION.fullmatch(location)):
        raise ValueError(
            f"archive_dir is {location!r}, but must be a folder, s3://BUCKET or s3://BUCKET/PREFIX. "
            "A prefix may have letters, digits and any of /._=+@-"
        )
    return found[1], f"{found[2]}/".lstrip("/")


def check_archive_settings(archive_dir: str | None, s3_access: str | None) -> None:
    if archive_dir and is_url(archive_dir):
        bucket_and_prefix(archive_dir)
    if is_url(archive_dir) != bool(s3_access):
        raise ValueError("An archive_dir on s3:// needs s3_access, a file with its endpoint and keys. No other does")


def load_access(file: str) -> S3Access:
    """Raises an `OSError`, which quotes no key."""
    try:
        return msgspec.toml.decode(Path(file).read_text("utf-8-sig"), type=S3Access)
    except (OSError, UnicodeError, RecursionError, msgspec.DecodeError) as error:
        raise OSError(None, f"s3_access {file} is unusable ({getattr(error, 'strerror', error)})") from None
