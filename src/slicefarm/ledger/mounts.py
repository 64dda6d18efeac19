"""What this machine shows of whether a folder lacks the file system that belongs there."""

import contextlib
import os
import re
from pathlib import Path

import psutil

from slicefarm.model.paths import exists

_FSTAB, _ROOT = Path("/etc/fstab"), Path("/")
_UNITS = Path("/etc/systemd/system")
_HOMES_OF_MOUNTS = ("mnt", "media")


def why_unmounted(archive: Path, data_dir: Path) -> str | None:
    """For a new archive. Its scans would be hidden by the mount, or go with a container's own files."""
    mounted = {Path(each.mountpoint) for each in psutil.disk_partitions(all=True)}  # `ismount` misses bind mounts.
    listed = dict.fromkeys(_listed_mount_points(), _FSTAB) | _mount_units()
    for folder in (real := archive.resolve(), *real.parents):
        if folder in listed.keys() - mounted - {_ROOT}:
            return f"{listed[folder]} lists {folder}, and nothing is mounted there."
    folder, disk = _nearest(real), _nearest(data_dir.resolve())
    if folder.stat().st_dev != _ROOT.stat().st_dev or folder in mounted or any(folder.iterdir()):
        return None
    if disk.stat().st_dev != _ROOT.stat().st_dev:
        return f"{folder} looks like a bare mount point: it is empty, and on the root file system, unlike the stores."
    if any(_ROOT / home in folder.parents for home in _HOMES_OF_MOUNTS):
        return f"{folder} looks like a bare mount point: it is empty, and lies where file systems are mounted."
    return None


def _nearest(path: Path) -> Path:
    return next(filter(exists, (path, *path.parents)))


def _listed_mount_points() -> set[Path]:
    with contextlib.suppress(FileNotFoundError):
        lines = (line.partition("#")[0].split() for line in os.fsdecode(_FSTAB.read_bytes()).splitlines())
        return {Path(fields[1].replace(r"\040", " ")) for fields in lines if len(fields) > 1}
    return set()


def _mount_units() -> dict[Path, Path]:
    """systemd's files, by their mount points."""
    units = {}
    for unit in _UNITS.glob("*.mount"):
        with contextlib.suppress(OSError):  # It is private, or a link to nothing.
            for where in re.findall(r"^Where *= *(.*\S)", os.fsdecode(unit.read_bytes()), re.MULTILINE):
                units[Path(where)] = unit
    return units
