"""The files in which Linux has the limits of a container or a batch job."""

import itertools
from collections.abc import Iterator
from pathlib import Path, PurePosixPath


def texts(root: Path, controller: str, in_v1: list[str], in_v2: list[str]) -> Iterator[str]:
    """Of this process's group and every one above it. A container sees only the upper part of that path."""
    for line in (root / "proc/self/cgroup").read_text().splitlines():
        _, controllers, group = line.split(":", 2)
        if controllers and controller not in controllers.split(","):
            continue
        mount, names = (controller, in_v1) if controllers else ("", in_v2)
        own = PurePosixPath(group).relative_to("/")
        for folder, name in itertools.product((own, *own.parents), names):
            try:
                text = (root / "sys/fs/cgroup" / mount / folder / name).read_text().strip()
            except FileNotFoundError:
                continue
            yield text
