"""Running seeds from an ordinary program."""

import os
import platform
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

SCENARIO = "checker.sim.scenario:run"
_ROOT = Path(__file__).parents[2]
_MEMORY = "/dev/shm"
"""The disks need a file system that never uses an inode twice."""
_STORY_LINES = 40
_STEADY = {"PYTHONHASHSEED": "0", "OPENBLAS_NUM_THREADS": "1", "TZ": "UTC", "PYTHONASYNCIODEBUG": ""}


class Job(msgspec.Struct):
    scenario: str
    """`module:function`, an async one."""
    arguments: dict[str, Any]
    seeds: list[int]
    jobs: int
    folder: str
    logs: bool
    traces: str | None
    """A folder for each seed's trace."""


class Outcome(msgspec.Struct):
    seed: int
    digest: str
    """Of every byte that crossed the network and when it did, and of the story."""
    simulated_s: float
    cpu_s: float
    failures: list[str]
    story: list[str]

    @property
    def line(self) -> str:
        return f"seed {self.seed} {'FAILED' if self.failures else 'ok'} {self.digest}"

    def told(self) -> str:
        """The end of its story, and its first failures."""
        return "\n".join([self.line, *self.story[-_STORY_LINES:], "", *self.failures[:3]])


def simulate(
    seeds: Iterable[int],
    scenario: str = SCENARIO,
    arguments: Mapping[str, Any] = {},
    jobs: int = 1,
    logs: bool = False,
    traces: Path | None = None,
    environment: Mapping[str, str] = {},
) -> Iterator[Outcome]:
    """In the order of the seeds. With `logs`, all that the nodes log goes to standard error."""
    with tempfile.TemporaryDirectory(prefix="slicefarm-sim-", dir=_MEMORY) as folder:
        job = Job(scenario, dict(arguments), list(seeds), jobs, folder, logs, str(traces.resolve()) if traces else None)
        command, environment = (
            [sys.executable, "-m", "checker.sim"],
            os.environ | _STEADY | _on_any_cpu() | {**environment},
        )
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=_ROOT, env=environment
        ) as child:
            assert child.stdin and child.stdout
            try:
                with child.stdin:
                    child.stdin.write(msgspec.json.encode(job))
                yield from (msgspec.json.decode(line, type=Outcome) for line in child.stdout)
            except BaseException:
                child.terminate()
                raise
        if child.returncode:
            raise RuntimeError(f"The simulator has ended with status {child.returncode}.")


def _on_any_cpu() -> dict[str, str]:
    """Slices never depend on the CPU, but the last bits of a report do, and so does the size of a made-up frame."""
    if platform.machine() != "x86_64":
        return {}
    return {
        "NPY_DISABLE_CPU_FEATURES": " ".join(np.show_config("dicts")["SIMD Extensions"].get("found", [])),
        "OPENBLAS_CORETYPE": "Nehalem",
        "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-FMA4",
    }


def first_difference(seed: int, scenario: str = SCENARIO) -> str | None:
    """Runs the seed twice, and shows where the two traces part."""
    with tempfile.TemporaryDirectory() as one, tempfile.TemporaryDirectory() as other:
        for folder, allocator in ((one, "pymalloc"), (other, "malloc")):  # So objects lie in another order.
            list(simulate([seed], scenario, traces=Path(folder), environment={"PYTHONMALLOC": allocator}))
        first, second = (Path(folder, f"{seed}.trace").read_text().splitlines() for folder in (one, other))
    for number, pair in enumerate(zip([*first, "The end."], [*second, "The end."], strict=False)):
        if pair[0] != pair[1]:
            before = [line[:200] for line in first[max(0, number - 5) : number]]
            return "\n".join([*before, f"One run:   {pair[0]}", f"The other: {pair[1]}"])
    return None
