"""Trying steps on a fixed sample, which shows their code, their bytes and their speed on this machine."""

import functools
import importlib.metadata
import math
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from slicefarm.engine.steps import hosts as hosting
from slicefarm.engine.steps.host import GROUP, lack_of
from slicefarm.engine.steps.sample import digest_of, most_sample_bytes, sample_for, shape_for, trial_key
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.scan import ScanSettings
from slicefarm.model.steps import FAILED, Installed, Sizes, Step, at_stage

NOT_DETERMINISTIC = "is not deterministic: it gave two results for the same data."
_WARM_AFTER_S = 2.0
"""A quicker first call may have been mostly setting up, so a second one is timed."""
_COPIES_OF_A_SAMPLE = 6
_LISTED_FOR_S = 2


def with_tried_steps(settings: ScanSettings, hosts: hosting.Hosts) -> ScanSettings:
    return replace(settings, steps=tried(steps, settings.sizes, hosts)) if (steps := settings.own_steps) else settings


def trial_bytes(sizes: Sizes, most_bytes: float) -> float:
    """Its two processes run side by side only if there is room."""
    one_bytes = _process_bytes(sizes)
    return 2 * one_bytes if 2 * one_bytes <= most_bytes else one_bytes


def _process_bytes(sizes: Sizes) -> float:
    return hosting.LEAST_PROCESS_BYTES + _COPIES_OF_A_SAMPLE * most_sample_bytes(sizes)


def tried(steps: tuple[Step, ...], sizes: Sizes, hosts: hosting.Hosts) -> tuple[Step, ...]:
    """Each runs in two fresh processes, which must agree. Refuses steps that no scan can be declared with."""
    require_installed(steps)
    found = dict[Step, Installed]()
    with ThreadPoolExecutor(round(trial_bytes(sizes, hosts.most_bytes) / _process_bytes(sizes))) as pool:
        for step in dict.fromkeys(steps):
            is_in_vain = any(each.fault for each in found.values())
            found[step] = _agreed(*pool.map(functools.partial(_run, step, sizes, hosts), [is_in_vain] * 2))
    steps = tuple(replace(step, installed=found[step]) for step in steps)
    if steps[len(steps) - len(last := at_stage(steps, "slice")) :] != tuple(last):
        raise invalid(f"Steps run in order, so those on slices must come last: {', '.join(it.name for it in last)}.")
    return steps


def require_installed(steps: tuple[Step, ...]) -> None:
    """This starts no process."""
    changes = tuple((folder, folder.stat().st_mtime_ns) for folder in map(Path, sys.path) if os.access(folder, os.R_OK))
    every = _entry_points(changes, time.monotonic() // _LISTED_FOR_S)
    for step in steps:
        if lack := lack_of(step.name, every):
            raise invalid(f"Step {step.name!r} {lack}")


@functools.lru_cache(1)
def _entry_points(*_: object) -> importlib.metadata.EntryPoints:
    return importlib.metadata.entry_points(group=GROUP)


def _agreed(one: Installed, other: Installed) -> Installed:
    if (one.version, one.code) != (other.version, other.code):
        raise unavailable("A step's files were changed while it was being tried.")
    if one.digest and other.digest and one.digest != other.digest:
        return replace(one, digest="", fault=NOT_DETERMINISTIC)
    return min(one, other, key=lambda run: (not run.digest, run.seconds))


def _run(step: Step, sizes: Sizes, hosts: hosting.Hosts, only_loading: bool) -> Installed:
    found, digests = None, set[str]()
    try:
        with hosts.turn(hosting.DUE_S) as turn, hosts.using(hosts.started(step, turn), turn) as host:
            found = Installed(**host.load(step)._asdict(), sizes=sizes, values=step.values)
            if only_loading:
                return found
            sample = sample_for(found)
            for _ in range(2):
                began_s = turn.clock_s()
                result = host.call(step, sample, hosting.PATIENCE_S)
                seconds = turn.clock_s() - began_s
                digests.add(digest := digest_of(result))
                del result
                if seconds > _WARM_AFTER_S:
                    break
            host.digests[trial_key(replace(step, installed=found))] = digest
    except Problem as problem:
        if problem.code != FAILED or not found:
            raise
        hung = f"hung: it gave no answer for a sample in {hosting.PATIENCE_S:.0f} s."
        return replace(found, fault=hung) if isinstance(problem.__cause__, TimeoutError) else found
    if len(digests) > 1:
        return replace(found, fault=NOT_DETERMINISTIC)
    seconds *= math.prod(shape_for(found)) / sample.size
    return replace(found, digest=digest, seconds=round(seconds, 6))
