"""Trying steps on a fixed sample, which shows their versions, their bytes and their speed on this machine."""

import math
import time
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from slicefarm.engine.steps import hosts as hosting
from slicefarm.engine.steps.sample import digest_of, sample_for, shape_for
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.scan import ScanSettings
from slicefarm.model.steps import FAILED, Installed, Sizes, Step, at_stage

NOT_DETERMINISTIC = "is not deterministic: it gave two results for the same data."
_WARM_AFTER_S = 2.0
"""A quicker first call may have been mostly setting up, so a second one is timed."""


def with_tried_steps(settings: ScanSettings, hosts: hosting.Hosts) -> ScanSettings:
    return replace(settings, steps=tried(steps, settings.sizes, hosts)) if (steps := settings.own_steps) else settings


def tried(steps: tuple[Step, ...], sizes: Sizes, hosts: hosting.Hosts) -> tuple[Step, ...]:
    """Each runs in two fresh processes, which must agree. Refuses steps that no scan can be declared with."""
    with ThreadPoolExecutor(2) as pool:
        runs = list(pool.map(lambda step: _run(step, sizes, hosts), [step for step in steps for _ in range(2)]))
    steps = tuple(replace(step, installed=_agreed(*runs[2 * k :][:2])) for k, step in enumerate(steps))
    if steps[len(steps) - len(last := at_stage(steps, "slice")) :] != tuple(last):
        raise invalid(f"Steps run in order, so those on slices must come last: {', '.join(it.name for it in last)}.")
    return steps


def _agreed(one: Installed, other: Installed) -> Installed:
    if one.digest and other.digest and one.digest != other.digest:
        return replace(one, digest="", fault=NOT_DETERMINISTIC)
    return min(one, other, key=lambda run: (not run.digest, run.seconds))


def _run(step: Step, sizes: Sizes, hosts: hosting.Hosts) -> Installed:
    with hosts.using(hosting.Host(step)) as host:
        version, stage, margin_rows = host.load(step)
        found = Installed(version=version, stage=stage, margin_rows=margin_rows, sizes=sizes, values=step.values)
        sample, digests = sample_for(found), set[str]()
        try:
            for _ in range(2):
                began = time.monotonic()
                result = host.call(step, sample, hosting.PATIENCE_S)
                digests.add(digest_of(result))
                if (seconds := time.monotonic() - began) > _WARM_AFTER_S:
                    break
        except Problem as problem:
            if problem.code != FAILED:
                raise
            hung = f"hung: it gave no answer for a sample in {hosting.PATIENCE_S:.0f} s."
            return replace(found, fault=hung) if isinstance(problem.__cause__, TimeoutError) else found
    if len(digests) > 1:
        return replace(found, fault=NOT_DETERMINISTIC)
    seconds *= math.prod(shape_for(found)) / sample.size
    return replace(found, digest=digests.pop(), seconds=round(seconds, 6))
