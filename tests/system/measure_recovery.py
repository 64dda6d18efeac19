"""Times adding a store, a rolling restart, a backup and a rebuild: python -m tests.system.measure_recovery SCANS"""

import contextlib
import sys
import tempfile
import time
from pathlib import Path

from slicefarm.local.ports import Ports
from tests.system.commands import succeeds
from tests.system.rolling import restart
from tests.system.scans import random_scan
from tests.system.test_members import Growing
from tests.system.test_rebuilding import lose_ledger, running
from tests.waiting import eventually


@contextlib.contextmanager
def timed(what):
    began = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - began:.1f} s", flush=True)


def measure(top, count):
    with running(folder := top / "farm", coordinators=2) as farm:
        for scan in (scans := [random_scan(rows=2) for _ in range(count)]):
            farm.open(scan)
            farm.send(scan, scan.slots)
        farm.wait(scans[-1])
        eventually(lambda: not farm.cluster()["audits_pending"], patience_s=120)
        with timed(f"A backup of {count} scans"):
            succeeds("backup", "--config", folder / "config.toml", "--out", top / "backup")
        print(f"It has {sum(file.stat().st_size for file in top.glob('backup/*')):,} bytes")
    lose_ledger(folder, None)
    with running(folder, coordinators=2), Ports() as ports, contextlib.closing(Growing(farm.file, ports)) as farm:
        with timed("A rebuild with no backup"):
            succeeds("rebuild", "--cluster", farm.file)
        assert all(farm.status(scan)["state"] == "complete" for scan in scans)
        with timed(f"A rolling restart of {len(farm.nodes)} nodes"):
            for name in farm.nodes:
                restart(farm, name)
        with timed("Starting a store and joining it"):
            farm.start("store-2")
            farm.join("store-2")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        measure(Path(scratch), int(sys.argv[1]))
