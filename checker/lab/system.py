"""Running system tools, and what this machine lets the lab do."""

import os
import shutil
import subprocess
from pathlib import Path

from checker.lab.plan import CUTS, SICK

BLKIO = Path("/sys/fs/cgroup/blkio")
PRIVATE = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
"""Runs a command so that its hosts, disks and processes end with it, however it ends."""


def call(*command: str | Path, stdin: str = "") -> str:
    done = subprocess.run(command, input=stdin, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, command))} failed: {done.stderr.strip()}")
    return done.stdout.strip()


def why_unprivileged() -> str | None:
    """Why this process cannot have hosts and disks of its own, or None if it can."""
    if os.geteuid() != 0:
        return "network namespaces and loop devices need root"
    if absent := [tool for tool in ("ip", "nft", "mkfs.ext4", "unshare", "nsenter") if not shutil.which(tool)]:
        return f"{', '.join(absent)} not on PATH: install iproute2, nftables, e2fsprogs and util-linux"
    if not Path("/dev/loop-control").exists() or subprocess.run([*PRIVATE, "true"], capture_output=True).returncode:
        return "this machine refuses namespaces or loop devices"
    return None


def why_impossible(kind: str) -> str | None:
    """Why this kind of fault cannot be injected here, or None if it can."""
    if kind == "slow" and not os.access(BLKIO, os.W_OK):
        return f"a slow disk needs root and the cgroup v1 controller at {BLKIO}"
    if kind == "bad_sector" and not os.access("/dev/fuse", os.W_OK):
        return "bad sectors need root and /dev/fuse"
    privileged = (*CUTS, *SICK, "cut_then_kill", "slow", "full", "full_shared", "power", "unheard", "bad_sector")
    return why_unprivileged() if kind.removesuffix("_in_parts") in privileged else None
