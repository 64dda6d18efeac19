"""The folder of a local cluster: its files, and the lock that lets one cluster at a time use it."""

import contextlib
import os
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import get_args

import msgspec
import psutil

from slicefarm.ledger.formats import STAMP_FILE, read_stamp, refuse_if_newer, stamp_folder
from slicefarm.model.config import ClusterConfig, load_config
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.paths import exists, is_file, locked
from slicefarm.model.roles import Role

_LOG_NAME = re.compile(r"((ledger|coordinator|store|node-store|worker)-\d+|link)\.log")


@dataclass(frozen=True)
class Folder:
    path: Path

    @property
    def config_file(self) -> Path:
        return self.path / "config.toml"

    def role_file(self, role: Role) -> Path:
        return self.config_file if role == "coordinator" else self.path / f"config.{role}.toml"

    @property
    def trial_config_file(self) -> Path:
        return self.path / ".config.trial.toml"

    @property
    def cluster_file(self) -> Path:
        return self.path / "cluster.json"

    @property
    def logs(self) -> Path:
        return self.path / "logs"


class _Description(msgspec.Struct):
    """Of the commands that write a cluster.json, only `up` lists the nodes."""

    token: str
    nodes: list[object]


@contextlib.contextmanager
def occupying(directory: Path) -> Iterator[Folder]:
    """Takes the folder for one cluster. It has no cluster.json when it is taken, and none of ours when given back.

    The folder may be the user's own, so its mode and the files that `up` did not write are left alone.
    """
    folder = Folder(directory.resolve())
    running = _in_use(f"A cluster is already running in {folder.path}. Stop it, or use another folder.")
    with contextlib.ExitStack() as lock:
        try:
            folder.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            folder.logs.mkdir(mode=0o700, exist_ok=True)
            for log in folder.logs.iterdir():
                if _LOG_NAME.fullmatch(log.name) and is_file(log) and log.stat().st_mode & 0o077:
                    log.chmod(0o600)
            lock.enter_context(locked(folder.path / "lock", running))
        except OSError as error:
            raise invalid(f"Cannot keep a cluster in {directory}: {error.strerror}. Choose another folder.") from error
        if not exists(folder.config_file) and exists(folder.path / STAMP_FILE) and not read_stamp(folder.path):
            raise _in_the_way(folder.path / STAMP_FILE)
        for file in (folder.role_file(role) for role in get_args(Role) if role != "coordinator"):
            if exists(file, follow_symlinks=False) and not exists(folder.config_file):
                raise _in_the_way(file)
        refuse_if_newer(folder.path)
        if exists(folder.config_file) and (strays := _stray_nodes(folder)):
            raise _in_use(f"Nodes of {folder.path} are still running. Stop them first: kill {' '.join(strays)}")
        _remove_own_cluster_file(folder)
        if exists(folder.cluster_file, follow_symlinks=False):
            raise _in_the_way(folder.cluster_file)
        stamp_folder(folder.path)
        try:
            yield folder
        finally:
            _remove_own_cluster_file(folder)


def home_of(config: ClusterConfig) -> Path:
    """Where the folder was when `up` last started it."""
    return Path(config.ledgers[0].data_dir).parent


def same_folder(one: Path, other: Path) -> bool:
    with contextlib.suppress(OSError):
        return one.samefile(other)
    return os.path.realpath(one) == os.path.realpath(other)


def has_an_original(directory: Path, previous: ClusterConfig) -> bool:
    """Whether it was copied, and not moved: the same cluster is still where this one was last started."""
    home = home_of(previous)
    try:
        file = Folder(home).config_file
        return not same_folder(home, directory) and exists(file) and load_config(file).secret == previous.secret
    except (OSError, Problem):
        return True  # It may be another user's.


def _remove_own_cluster_file(folder: Folder) -> None:
    try:
        described = msgspec.json.decode(folder.cluster_file.read_bytes(), type=_Description)
        token = Credentials(load_config(folder.config_file).secret).operator_token
    except (FileNotFoundError, IsADirectoryError, ValueError, RecursionError, msgspec.DecodeError, Problem):
        return  # It is not this cluster's.
    if described.token == token:
        folder.cluster_file.unlink(missing_ok=True)


def _stray_nodes(folder: Folder) -> list[str]:
    """Nodes hold no lock here, and can outlive `up`: after it was killed, or when they were restarted by hand."""
    strays, files = [], {str(folder.trial_config_file), *(str(folder.role_file(role)) for role in get_args(Role))}
    for process in psutil.process_iter(["cmdline"]):
        argv = process.info["cmdline"] or []
        if "--config" in argv and files.intersection(argv):
            strays.append(str(process.pid))
    return strays


def _in_the_way(file: Path) -> Problem:
    return invalid(f"`up` would replace {file}, which is not this cluster's own. Move it away, or use another folder.")


def _in_use(detail: str) -> Problem:
    return Problem(409, "in_use", detail)
