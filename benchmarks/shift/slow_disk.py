"""A file system in memory that takes only so many bytes a second. It needs root, and cgroup v1's blkio."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

_SIZE = "200G"
"""The image is sparse."""
_BLKIO = Path("/sys/fs/cgroup/blkio")


@contextlib.contextmanager
def stores_on_a_slow_disk(folder: Path, stores: int, bytes_per_s: float) -> Iterator[None]:
    """For a cluster in `folder`/farm that this process starts meanwhile. Its ledger stays on the quick disk."""
    image, disk = folder / "image", folder / "disk"
    own = next(line for line in Path("/proc/self/cgroup").read_text().splitlines() if ":blkio:" in line)
    parent = _BLKIO / own.split(":")[2].lstrip("/")
    group = parent / f"slicefarm-{os.getpid()}"
    with contextlib.ExitStack() as stack:

        def mount(how: str, source: Path, target: Path) -> None:
            target.mkdir(parents=True)
            subprocess.run(["mount", "-o", how, source, target], check=True)
            stack.callback(lambda: subprocess.run(["umount", "--lazy", target], check=True))

        subprocess.run(["truncate", "--size", _SIZE, image], check=True)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", image], check=True)
        mount("loop,noinit_itable", image, disk)
        for name in (f"store-{number}" for number in range(stores)):
            (disk / name).mkdir(0o700)
            mount("bind", disk / name, folder / "farm" / name)
        group.mkdir()
        stack.callback(group.rmdir)
        device = disk.stat().st_dev
        (group / "blkio.throttle.write_bps_device").write_text(
            f"{os.major(device)}:{os.minor(device)} {bytes_per_s:.0f}"
        )
        (group / "cgroup.procs").write_text(str(os.getpid()))
        try:
            yield
        finally:
            for pid in (group / "cgroup.procs").read_text().split():
                (parent / "cgroup.procs").write_text(pid)
