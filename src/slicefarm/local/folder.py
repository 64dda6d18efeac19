"""The folder of a local cluster: its files, and the lock that lets one cluster at a time use it."""

import contextlib
import fcntl
import os
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import psutil

from slicefarm.ledger.formats import claim_folder
from slicefarm.model.errors import Problem, invalid


@dataclass(frozen=True)
class Folder:
    path: Path

    @property
    def config_file(self) -> Path:
        return self.path / "config.toml"

    @property
    def cluster_file(self) -> Path:
        return self.path / "cluster.json"

    @property
    def logs(self) -> Path:
        return self.path / "logs"


@contextlib.contextmanager
def occupying(directory: Path) -> Iterator[Folder]:
    """Takes the folder for one cluster. It has no cluster.json when it is taken, or when it is given back."""
    folder = Folder(directory.resolve())
    try:
        folder.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        folder.logs.mkdir(exist_ok=True)
        lock = (folder.path / "lock").open("a")
    except OSError as error:
        raise invalid(f"Cannot keep a cluster in {directory}: {error.strerror}. Choose another folder.") from error
    with lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise _in_use(f"A cluster is already running in {folder.path}. Stop it, or use another folder.") from None
        claim_folder(folder.path)
        if folder.config_file.exists() and (strays := _stray_nodes(folder)):
            raise _in_use(f"Nodes of {folder.path} are still running. Stop them first: kill {' '.join(strays)}")
        folder.cluster_file.unlink(missing_ok=True)
        try:
            yield folder
        finally:
            folder.cluster_file.unlink(missing_ok=True)


def write_private(path: Path, content: bytes) -> None:
    """Replaces the file whole at once, for its owner only. It is synced, since the secret cannot be made again."""
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix=f".{path.name}.", delete=False) as draft:
        draft.write(content)
        draft.flush()
        os.fsync(draft.fileno())
    Path(draft.name).replace(path)
    parent = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(parent)
    finally:
        os.close(parent)


def _stray_nodes(folder: Folder) -> list[str]:
    """Nodes hold no lock here, and can outlive `up`: after it was killed, or when they were restarted by hand."""
    strays = []
    for process in psutil.process_iter(["cmdline"]):
        argv = process.info["cmdline"] or []
        if "--config" in argv and str(folder.config_file) in argv:
            strays.append(str(process.pid))
    return strays


def _in_use(detail: str) -> Problem:
    return Problem(409, "in_use", detail)
