"""Prints what three etcd members cost under the calls of a cluster: `python -m tests.ledger.cost [SECONDS]`."""

import asyncio
import contextlib
import io
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from slicefarm.ledger.etcd.gateway import Gateway, only
from slicefarm.net.loops import run_together
from tests.ledger.rig import eventually, running_rig

IDLE = [(1, 0.2, 1, 0), (2, 0.1, 0, 0.15), (3, 1.6, 0, 0.4)]
LOADS = {
    "no calls": [],
    "idle cluster": IDLE,
    "frames": [*IDLE, (4, 0, 3, 0.02)],
    "readers": [*IDLE, (4, 0.01, 0, 0)],
    "large batches": [(4, 0, 200, 0.02)],
}
"""How many callers, the seconds that each rests after a call, the new keys that it writes, and its `may_wait_s`."""


async def keep_calling(ledger, rest_s, keys, may_wait_s, durations):
    while True:
        put = {f"records/{os.urandom(8).hex()}": bytes(80) for _ in range(keys)}
        began = time.monotonic()
        await ledger.transact(expect=dict.fromkeys(put), put=put, read=["leader"], may_wait_s=may_wait_s)
        durations.append(time.monotonic() - began)
        await asyncio.sleep(rest_s)


async def counters(rig):
    """Seconds, the CPU of the nodes and of their etcd, and Raft writes."""
    nodes = [psutil.Process(rig.processes[member].pid) for member in rig.members]
    children = [child for node in nodes for child in node.children()]
    async with contextlib.aclosing(Gateway(f"/proc/{children[0].pid}/cwd/client:0")) as gateway:
        revision = (await gateway.read_own_copy(only(b"any"))).header.revision
    return time.monotonic(), *(sum(sum(it.cpu_times()[:2]) for it in each) for each in (nodes, children)), revision


async def measure(rig, load, seconds):
    reads, writes = [], []
    async with contextlib.AsyncExitStack() as stack:
        loops = []
        for number, (_, rest_s, keys, may_wait_s) in enumerate(each for each in load for _ in range(each[0])):
            await eventually((ledger := await stack.enter_async_context(rig.caller(f"caller-{number}"))).transact)
            loops.append(keep_calling(ledger, rest_s, keys, may_wait_s, writes if keys else reads))
        before = await counters(rig)
        await run_together(asyncio.sleep(seconds), *loops)
        took_s, nodes, etcd, revisions = (new - old for old, new in zip(before, await counters(rig), strict=True))
    line = f"{nodes / took_s:.3f} + {etcd / took_s:.3f} cores, {revisions / took_s:.0f} Raft writes a second"
    for kind, durations in (("writes", writes), ("reads", reads)):
        if durations:
            cuts = statistics.quantiles(durations, n=100, method="inclusive")
            line += f"; {len(durations) / took_s:.0f} {kind} of {cuts[49] * 1e3:.1f} ms, p99 {cuts[98] * 1e3:.0f}"
    return line


async def main(rig, seconds):
    await rig.serving()
    return [f"{name}: {await measure(rig, load, seconds)}" for name, load in LOADS.items()]


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as folder,
        contextlib.redirect_stdout(io.StringIO()),
        running_rig(Path(folder), 3) as rig,
    ):
        lines = uvloop.run(main(rig, float(sys.argv[1]) if sys.argv[1:] else 10))
    print("The nodes' + etcd's", *lines, sep="\n")
