"""Follows docs/deployment.md with the files in deploy/, on machines that are network namespaces.

One group sends and reads scans throughout. `test_deployment` runs this, inside namespaces of its own.
"""

import json
import os
import re
import secrets
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from checker.lab.network import Bridge
from checker.lab.system import call
from slicefarm import Client, ScanSettings
from tests.system.commands import refusal
from tests.system.scans import random_scan

DEPLOY = Path(__file__).parents[2] / "deploy"
TIER = {"ledger": "abc", "coordinator": "ab", "store": "abc"}
NEW_STORE = '{ name = "store-d", host = "tier-d", port = 7420, data_dir = "/srv/slicefarm/store" },'


class Site:
    def __init__(self):
        self.machines = [f"tier-{letter}" for letter in "abcd"] + ["compute-1", "compute-2"]
        call("ip", "link", "set", "lo", "up")
        self.network, self.processes = Bridge(self.machines), {}
        Path("hosts").write_text("".join(f"{self.network.address(name)} {name}\n" for name in self.machines))
        call("mount", "--bind", "hosts", "/etc/hosts")

    def distribute(self, config):
        Path("cluster.toml").write_text(config)
        call("slicefarm", "roles", "--config", "cluster.toml", "--out", "roles")
        for machine in self.machines:
            Path(machine).mkdir(exist_ok=True)
            for file in Path("roles", machine).iterdir() if Path("roles", machine).exists() else ():
                own = Path(machine, file.name)
                own.write_text(file.read_text().replace("/srv/slicefarm", str(Path(machine).absolute())))
                own.chmod(0o640)

    def run(self, machine, command, *flags, config="cluster.toml"):
        argv = [*self.network.enter(machine), "slicefarm", command, "--config", config, *flags]
        done = subprocess.run(argv, capture_output=True, text=True)
        assert (done.returncode, done.stderr) == (0, ""), done.stderr
        return done.stdout

    def restart(self, role, machine):
        """As the unit does, or for a worker the Slurm script."""
        name = machine.replace("tier", role)
        if old := self.processes.get(name):
            old.terminate()
            assert old.wait(15) == 0
        command = re.search("^ExecStart=(.*)", (DEPLOY / "slicefarm-ROLE@.service").read_text(), re.MULTILINE)[1]
        command = command.replace("/opt/slicefarm/bin/", "").replace("/etc/slicefarm", machine)
        argv = command.replace("%j", role).replace("%i", name).split()
        if role == "worker":
            argv = ["bash", DEPLOY / "workers.sbatch", "roles/worker.toml"]
        job = {"SLURMD_NODENAME": machine, "SLURM_JOB_ID": "7", "SLURM_CPUS_PER_TASK": "1", "SLURM_MEM_PER_NODE": "900"}
        with Path(f"{name}.log").open("ab") as log:
            environment = os.environ | job | {"SLICEFARM": shutil.which("slicefarm")}
            # Linux shares busy cores by session. In one session, the whole site would get as much as one other node.
            self.processes[name] = subprocess.Popen(
                [*self.network.enter(machine), *argv], stderr=log, env=environment, start_new_session=True
            )


def run_scans(stop):
    scans = []
    with Client.from_file("g01.json") as client:
        while not stop.wait(0.2):
            scans.append(scan := random_scan(f"g01/scan-{len(scans)}", angles=12 + len(scans)))
            client.open(scan.name, msgspec.convert(scan.settings, ScanSettings))
            for kind, index in scan.slots:
                client.put_frame(scan.name, kind, index, scan.frames[kind][index])
            assert client.slice(scan.name, 0, wait_s=60).tobytes() == scan.reference[0].tobytes()
        for scan in scans:
            for row in range(scan.rows):
                assert client.slice(scan.name, row, wait_s=60).tobytes() == scan.reference[row].tobytes()
    return len(scans)


def rehearse():
    site, config = Site(), (DEPLOY / "cluster.toml").read_text().replace("REPLACE", secrets.token_hex(32))
    site.distribute(config)
    assert "store-a at https://tier-a:7420, on this machine" in site.run("tier-a", "check", config="tier-a/store.toml")
    site.run("compute-1", "check", config="roles/worker.toml")
    listed = [(role, f"tier-{letter}") for role, letters in TIER.items() for letter in letters]
    workers = [("worker", "compute-1"), ("worker", "compute-2")]
    for node in listed + workers:
        site.restart(*node)
    site.run("tier-a", "ready")
    Path("cluster.json").write_text(site.run("tier-a", "describe"))
    site.run("tier-a", "certificates")
    call("slicefarm", "token", "g01", "--cluster", "cluster.json", "--out", "g01.json")
    curl = ["curl", "-sSf", "--noproxy", "*", "--cacert", "slicefarm-authority.pem"]
    operator = f"Authorization: Bearer {json.loads(Path('cluster.json').read_text())['token']}"
    call(*curl, "https://tier-b:7410/")
    call(*curl, "-H", operator, "https://tier-c:7420/metrics")

    stop = threading.Event()
    with ThreadPoolExecutor() as pool:
        scans = pool.submit(run_scans, stop)
        try:
            Path("before.toml").write_text(config)
            site.distribute(config.replace("stores = [", f"stores = [\n{NEW_STORE}"))
            for node in workers + listed[::-1]:
                site.restart(*node)
                if node in listed:
                    call("slicefarm", "ready", "--config", "before.toml")
            assert "store-d" in refusal("ready", "--config", "cluster.toml", "--patience-s", "0")
            site.restart("store", "tier-d")
            site.run("tier-a", "ready")
            call("slicefarm", "simulate", "--cluster", "g01.json", "--scan", "g01/wider", "--angles", "50")
        finally:
            stop.set()
    assert scans.result() > 0
    assert any(Path("tier-d/store/blobs").iterdir())
    assert not [path for path in Path().glob("*.log") if re.search("Traceback|holds the secret", path.read_text())]
    print(f"{scans.result()} scans ran through a restart of every node and the adding of a store.")


if __name__ == "__main__":
    os.chdir(sys.argv[1])
    rehearse()
