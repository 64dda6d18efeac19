"""Runs a command that is meant for separate machines on this one, with loopback addresses as hosts.

    python -m experiments.rehearse experiments.dask --worker-hosts 4 --mode after --cores 2

Flags that are not listed here go to the command. Nothing caps the link.
"""

import argparse
import secrets
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from itertools import count, islice
from pathlib import Path


def _rehearse(flags: argparse.Namespace, passed_on: list[str], folder: Path) -> int:
    addresses = (f"127.0.0.{number}" for number in count(2))
    counts = {"observer": 1, "stores": flags.store_hosts, "senders": flags.sender_hosts, "workers": flags.worker_hosts}
    hosts = {role: list(islice(addresses, number)) for role, number in counts.items()}
    command = [sys.executable, "-m", flags.module, "--secret", secrets.token_hex(32), *passed_on]
    for role, names in (hosts | {"control": hosts["stores"][:3]}).items():
        command += [f"--{role}", ",".join(names)]
    with ExitStack() as stack:
        machines = []
        for host in (host for names in hosts.values() for host in names):
            own = ["--me", host, "--data-dir", str(folder / host), "--log-dir", str((flags.logs or folder) / host)]
            output = None if host in hosts["observer"] else subprocess.DEVNULL
            machines.append(stack.enter_context(subprocess.Popen([*command, *own], stdout=output)))
            stack.callback(machines[-1].terminate)
        return max(abs(machine.wait()) for machine in machines)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("module", help="benchmarks.machines or experiments.dask")
    parser.add_argument("--worker-hosts", type=int, default=4)
    parser.add_argument("--store-hosts", type=int, default=3, help="the first three also hold the ledger")
    parser.add_argument("--sender-hosts", type=int, default=1)
    parser.add_argument("--data-in", type=Path, help="where to keep the data meanwhile; /dev/shm is RAM")
    parser.add_argument("--logs", type=Path, help="keep the logs here")
    flags, passed_on = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="slicefarm-", dir=flags.data_in) as folder:
        sys.exit(_rehearse(flags, passed_on, Path(folder)))
