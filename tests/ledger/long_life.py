"""What a large ledger costs: `python -m tests.ledger.long_life SCANS [MANIFEST_BYTES]`, from the checkout.

The records are written directly, in the shape that ended scans leave. Those of 0.4.0 had manifests of about 160 kB.
"""

import asyncio
import contextlib
import io
import os
import sys
import tempfile
from pathlib import Path

import psutil
import uvloop

from tests.ledger import rig as rigs
from tests.ledger.measure import longest_call, stopwatch
from tests.ledger.rig import ALL, eventually, running_rig


def records(number, manifest_bytes):
    name, scan_id = f"g{number % 20:02}/sample-{number}", os.urandom(16).hex()
    manifest = {f"scan/{scan_id}/manifest": os.urandom(manifest_bytes)} if manifest_bytes else {}
    return manifest | {
        f"scans/{name}": os.urandom(650),
        f"ids/{scan_id}": name.encode(),
        f"list/{name[:3]}/{10**9 - number}": name.encode(),
    }


async def measure(rig, scans, manifest_bytes):
    await rig.serving()
    rejoins, restarts, calls = [], [], []
    async with rig.caller() as ledger:
        step = min(500, 4_000_000 // (manifest_bytes + 1))
        for first in range(0, scans, step):
            numbers = range(first, min(first + step, scans))
            put = {key: value for number in numbers for key, value in records(number, manifest_bytes).items()}
            await eventually(lambda put=put: ledger.transact(put=put))
        for _ in range(6000):  # As in a long life, etcd's log no longer reaches back to the start.
            await eventually(ledger.transact)
        for member in (2, 1, 0):
            rig.kill(member)
            await longest_call(ledger, 1)
            with stopwatch(rejoins):
                rig.start(member)
                rejoin = asyncio.create_task(rig.serving())
                while not rejoin.done():
                    calls.append(await longest_call(ledger, 0.1))
                    await asyncio.sleep(0.05)
                await rejoin
        memory = max(psutil.Process(process.pid).memory_info().rss for process in rig.processes.values())
        size = (rig.data_dir(0) / "etcd/member/snap/db").stat().st_size
        print(
            f"Database {size / 1e6:.0f} MB, node {memory / 1e6:.0f} MB, longest call {max(calls):.2f} s",
            file=sys.stderr,
        )
        print("Rejoins:", *(f"{each:.1f} s" for each in rejoins), file=sys.stderr)
        rig.kill(*ALL)
        with stopwatch(restarts):
            rig.start(*ALL)
            await eventually(ledger.transact)
        print(f"After all three restart: {restarts[0]:.1f} s", file=sys.stderr)


if __name__ == "__main__":
    scans, manifest_bytes = map(int, [*sys.argv[1:], 0][:2])
    rigs.TIMEOUT_S = 600
    with (
        tempfile.TemporaryDirectory() as folder,
        contextlib.redirect_stdout(io.StringIO()),
        running_rig(Path(folder), 3) as rig,
    ):
        uvloop.run(measure(rig, scans, manifest_bytes))
