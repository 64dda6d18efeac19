"""A running cluster as an outsider sees it: cluster.json, HTTP and signals."""

import contextlib
import io
import json
import os
import subprocess
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from signal import SIGKILL
from urllib.parse import quote

import numpy as np
import psutil
import requests

from slicefarm.ledger.client import open_ledger
from slicefarm.model.config import load_config
from slicefarm.model.nodes import Node
from slicefarm.net.event_loop import run_loop
from slicefarm.store.measuring.heartbeat import _QUIET_S
from tests.waiting import eventually

ACQUISITION = "tests"


def scan_path(name):
    return f"/v1/scans/{quote(name)}"


def problem_code(reply, status):
    """Checks that the reply is a problem document with this status."""
    assert reply.status_code == status, reply.text
    assert reply.headers["Content-Type"].startswith("application/problem+json")
    assert reply.json()["status"] == status
    assert reply.json()["detail"]
    return reply.json()["code"]


def found_in(folder, pattern):
    """`Path.glob` raises if a folder goes while it looks, as those for drafts do in a running cluster's archive."""
    while True:
        with contextlib.suppress(FileNotFoundError):
            return list(folder.glob(pattern))


class Farm:
    def __init__(self, file):
        described = json.loads(file.read_text())
        self.file, self.endpoints = file, described["endpoints"]
        self.nodes = {node["name"]: node for node in described["nodes"]}
        self.http = requests.Session()
        self.http.trust_env = False
        self.http.headers["Authorization"] = f"Bearer {described['token']}"
        if authority := described.get("authority"):
            self.http.verify = str(file.with_name("tests-authority.pem"))
            file.with_name("tests-authority.pem").write_text(authority)
        self.ingest = []
        self._restarted = []

    def close(self):
        self.http.close()
        for process in self._restarted:
            process.terminate()
            process.wait()

    def ask(self, method, path, urls=None, **options):
        """The first answer other than "try again" from any of the URLs."""
        deadline, outcome = time.monotonic() + 60, None
        while True:
            for url in urls or self.endpoints:
                try:
                    reply = self.http.request(method, url + path, timeout=30, **options)
                except requests.ConnectionError as error:
                    outcome = error
                    continue
                if reply.status_code != 503:
                    reply.is_to_a_repeat = outcome is not None
                    return reply
                outcome = reply.text
            assert time.monotonic() < deadline, f"{method} {path}: {outcome}"
            time.sleep(0.05)

    def get(self, path):
        reply = self.ask("GET", path)
        assert reply.status_code == 200, reply.text
        return reply

    def declare(self, scan):
        """All its scans name one acquisition, so that they can share `ingest`. Releases up to 0.10.0 know none."""
        reply = self.ask("PUT", scan_path(scan.name), json={"acquisition": ACQUISITION} | scan.settings)
        is_unknown = reply.status_code == 422 and "unknown field `acquisition`" in reply.text
        return self.ask("PUT", scan_path(scan.name), json=scan.settings) if is_unknown else reply

    def open(self, scan):
        reply = self.declare(scan)
        # An attempt that got 503, as when a slow ledger makes a standby take over, may have taken effect.
        assert reply.status_code == 201 or (reply.status_code == 200 and reply.is_to_a_repeat), reply.text
        self.ingest = reply.json()["ingest"]

    def put(self, scan, kind, index, pixels=None):
        pixels = scan.frames[kind][index].tobytes() if pixels is None else pixels
        first = index % len(self.ingest) if isinstance(index, int) else 0
        urls = self.ingest[first:] + self.ingest[:first]
        return self.ask("PUT", f"{scan_path(scan.name)}/{kind}/{index}", urls, data=pixels)

    def send(self, scan, slots):
        with ThreadPoolExecutor(4) as senders:
            for reply in senders.map(lambda slot: self.put(scan, *slot), slots):
                assert reply.status_code in (200, 201), reply.text

    def status(self, scan):
        return self.get(scan_path(scan.name)).json()

    def wait(self, scan, state="complete"):
        eventually(lambda: self.status(scan)["state"] == state, patience_s=120)

    def slice(self, name, row):
        return np.load(io.BytesIO(self.get(f"{scan_path(name)}/slices/{row}").content))

    def publications(self, scan):
        feed, after = [], 0
        while page := self.get(f"{scan_path(scan.name)}/publications?after={after}").json()["publications"]:
            feed += page
            assert page[0]["seq"] > after
            after = page[-1]["seq"]
        return feed

    def check(self, scan):
        """Waits until the scan is complete. Each slice must be published once, with the reference's bytes."""
        self.wait(scan)
        for row, expected in enumerate(scan.reference):
            assert self.slice(scan.name, row).tobytes() == expected.tobytes(), f"slice {row}"
        assert sorted(entry["row"] for entry in self.publications(scan)) == list(range(len(scan.reference)))

    def run(self, scan):
        self.open(scan)
        self.send(scan, scan.slots)
        self.check(scan)

    def begin_archive(self, folder):
        folder.mkdir(exist_ok=True)
        assert self.ask("PUT", "/v1/cluster/archive").ok

    def cluster(self):
        return self.get("/v1/cluster").json()

    def workers(self):
        return {worker["name"]: worker for worker in self.cluster()["workers"]}

    def total(self, figure):
        return sum(worker[figure] for worker in self.workers().values())

    def fresh(self):
        """The cluster's status, with figures that each healthy node made after this call began.

        A node's next report may be on its way already. It makes the one after that only once that is answered.
        """
        heard = defaultdict(set)

        def look():
            cluster = self.cluster()
            healthy = [node for node in cluster["workers"] + cluster["stores"] if node["healthy"]]
            for node in healthy:
                heard[node["name"]].add(node["heard_s"])
            return all(len(heard[node["name"]]) > 2 for node in healthy) and cluster

        return eventually(look)

    def final(self, figure):
        """By worker, a figure that counts all that it did before this call. Others trail by a report."""
        return {worker["name"]: worker[figure] for worker in self.fresh()["workers"]}

    def settle(self, condition=lambda: True, patience_s=60):
        """Waits until `condition` holds, and the stores' copies will not change by themselves.

        No pending audit is not enough. A write that was hedged may yet land, and its store asks for an audit only once
        it has been quiet for a while. So no store may have written for that long either.
        """

        def writing(cluster):
            return [store["writing_s"] for store in cluster["stores"]]

        def is_at_rest():
            if (before := self.cluster())["audits_pending"] or not condition():
                return False
            quiet_at = time.monotonic() + _QUIET_S
            while time.monotonic() < quiet_at:
                if writing(self.cluster()) != writing(before):
                    return False
                time.sleep(0.1)
            return writing(after := self.fresh()) == writing(before) and not after["audits_pending"] and condition()

        eventually(is_at_rest, patience_s)

    def drop_spare_manifests(self):
        """For a test that destroys manifests. The ledger keeps a spare of each that took over a second to write."""

        async def drop(folder):
            config = load_config(self.file.with_name("config.toml"))
            async with open_ledger(config, Node(name="test", port=1, data_dir=folder)) as ledger:
                await ledger.transact(delete_prefixes=["spares/"])

        with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(1) as thread:
            thread.submit(run_loop, drop(folder)).result()  # A browser's driver may have a loop in this one.

    def signal(self, name, number):
        os.killpg(self.nodes[name]["pid"], number)

    def kill(self, name, number=SIGKILL):
        self.signal(name, number)
        for process in (process for process in self._restarted if process.pid == self.nodes[name]["pid"]):
            process.wait()
        eventually(lambda: not psutil.pid_exists(self.nodes[name]["pid"]))

    def take_over(self):
        """Kills the leader, and starts it again once a standby leads."""
        eventually(lambda: self.cluster()["health"]["roles"][0]["can_lose"], patience_s=60)
        self.kill(leader := self.cluster()["leader"])
        eventually(lambda: self.cluster()["admitting"])
        self.restart(leader)

    def restart(self, name, **environment):
        argv = self.nodes[name]["argv"]
        self._restarted.append(subprocess.Popen(argv, cwd="/", env=os.environ | environment, start_new_session=True))
        self.nodes[name]["pid"] = self._restarted[-1].pid
