"""A cluster of separate slicefarm processes on loopback, and a plain HTTP client."""

import contextlib
import http.client
import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

CONTROL = "--control" in sys.argv
_PORTS = set()


def _no_verdict(*error):
    sys.__excepthook__(*error)
    print("NO VERDICT: the script itself has failed", flush=True)
    os._exit(2)


sys.excepthook = _no_verdict
signal.signal(signal.SIGTERM, signal.default_int_handler)


def verdict(bug):
    print(f"BUG: {bug}" if bug else "The system behaved rightly.", flush=True)
    os._exit(1 if bug else 0)


def free_port():
    while True:
        port = 12_000 + secrets.randbelow(20_000)
        with contextlib.suppress(OSError), socket.socket() as probe:
            probe.bind(("127.0.0.1", port))
            if port not in _PORTS:
                _PORTS.add(port)
                return port


def until(condition, limit_s, every_s=0.2):
    deadline = time.monotonic() + limit_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(every_s)
    return value


def _table(values):
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())


class Rig(contextlib.ExitStack):
    def __init__(self):
        super().__init__()
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="core-")))
        self.config, self.nodes, self.processes = self.folder / "config.toml", {}, {}

    def boot(
        self,
        ledgers=1,
        coordinators=1,
        stores=2,
        workers=1,
        link_mb_s=1000.0,
        **settings,
    ):
        text = _table({"secret": secrets.token_hex(32), "link_mb_s": link_mb_s, **settings})
        text += "[workers]\n" + _table({"cores": 1, "memory_mb": 1000, "reserve_mb": 0})
        text += "[capacities]\n" + _table({"link_mb_s": link_mb_s, "disk_mb_s": 500.0, "core_megapixels_s": 200.0})
        for role, count in (
            ("ledger", ledgers),
            ("coordinator", coordinators),
            ("store", stores),
        ):
            for name in (f"{role}-{number}" for number in range(count)):
                own = {
                    "name": name,
                    "port": free_port(),
                    "data_dir": str(self.folder / name / "data"),
                }
                own |= {"machine": name, "cores": 1} if role == "store" else {}
                own |= {"peer_port": free_port()} if role == "ledger" and count > 1 else {}
                self.nodes[name] = own
                text += f"[[{role}s]]\n" + _table(own)
        self.config.write_text(text)
        self.config.chmod(0o600)
        self.callback(self._end)
        self.start(*self.nodes, *(f"worker-{number}" for number in range(workers)))
        self.command("ready", "--patience-s", "60").check_returncode()
        described = json.loads(self.command("describe").stdout)
        self.endpoints, self.token = described["endpoints"], described["token"]
        assert until(
            lambda: sum(each["healthy"] for each in self.json("GET", "cluster")["workers"]) == workers,
            30,
        )

    def _end(self):
        self.kill(*self.processes)
        if kept := os.environ.get("KEEP_LOGS"):
            Path(kept).mkdir(exist_ok=True)
            for log in self.folder.glob("*.log"):
                shutil.copy(log, kept)

    def command(self, *words):
        argv = ["slicefarm", *words, "--config", self.config]
        return subprocess.run(argv, capture_output=True, text=True, check=False)

    def start(self, *names):
        for name in names:
            argv = [
                "slicefarm",
                name.split("-")[0],
                "--config",
                self.config,
                "--name",
                name,
            ]
            with (self.folder / f"{name}.log").open("ab") as log:
                self.processes[name] = subprocess.Popen(argv, stdout=log, stderr=log, start_new_session=True)

    def signal(self, name, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.processes[name].pid, number)

    def kill(self, *names):
        for name in names:
            self.signal(name, signal.SIGKILL)
            self.processes.pop(name).wait(30)

    def url(self, name):
        return f"http://127.0.0.1:{self.nodes[name]['port']}"

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def once(self, method, url, body=None, headers=None):
        """Follows redirects. No answer counts as a 503."""
        parts = urlsplit(url)
        try:
            with contextlib.closing(http.client.HTTPConnection(parts.netloc, timeout=15)) as connection:
                content = json.dumps(body).encode() if isinstance(body, dict) else body
                fields = {"Authorization": f"Bearer {self.token}", **(headers or {})}
                connection.request(method, url.split(parts.netloc, 1)[1], content, fields)
                content = (reply := connection.getresponse()).read()
        except (OSError, http.client.HTTPException) as error:
            return 503, repr(error).encode()
        return self.once(method, reply.headers["Location"], body) if reply.status == 307 else (reply.status, content)

    def call(self, method, path, body=None, urls=None, limit_s=30):
        """Tries each address in turn, until one gives another answer than 503 or the time is over."""
        deadline = time.monotonic() + limit_s
        while True:
            for url in urls or self.endpoints:
                if (answer := self.once(method, f"{url}/v1/{path}", body))[0] != 503:
                    return answer
            if time.monotonic() > deadline:
                return answer
            time.sleep(0.1)

    def json(self, method, path, body=None, urls=None):
        status, content = self.call(method, path, body, urls)
        assert status < 300, (method, path, status, content)
        return json.loads(content)

    def open(self, scan, settings):
        until(lambda: self.call("PUT", f"scans/{scan}", settings)[0] != 429, 20, 1)
        return self.json("PUT", f"scans/{scan}", settings)["ingest"]
