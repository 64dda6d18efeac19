"""Running `slicefarm bridge` as a user does, and the scans that the detectors take."""

import contextlib
import itertools
import os
import re
import signal
import subprocess
import uuid

import numpy as np

from tests.system.scans import random_scan
from tests.waiting import eventually

CENTER, START_DEG = 11.7, -90.0
_seeds = itertools.count()


def new_scan(angles=12, **shape):
    """Unlike any other in every frame, so that frames of two scans cannot pass for each other."""
    angles_deg = [START_DEG + index * (180 / angles) for index in range(angles)]
    scan = random_scan(angles=angles, angles_deg=angles_deg, **{"center": CENTER} | shape)
    generator = np.random.default_rng(next(_seeds))
    scan.frames = {kind: generator.permuted(frames, axis=2) for kind, frames in scan.frames.items()}
    return scan


class Bridge:
    def __init__(self, process, log_file):
        self.process, self._log_file = process, log_file

    @property
    def log(self):
        return self._log_file.read_text()

    def says(self, pattern, times=1):
        """The matches, once there are enough."""

        def enough():
            is_over, found = self.process.poll() is not None, re.findall(pattern, self.log)
            assert len(found) >= times or not is_over, self.log
            return len(found) >= times and found

        try:
            return eventually(enough)
        except AssertionError:
            raise AssertionError(f"{pattern!r} is not {times} times in:\n{self.log}") from None

    def name(self, *scans):
        """Gives the scans the names that the bridge chose, in order."""
        for scan, name in zip(scans, self.says(r"(\S+): Began", len(scans))[-len(scans) :], strict=True):
            scan.name = name

    def exits(self, status):
        assert self.process.wait(60) == status, self.log
        assert "Traceback" not in self.log

    def stops(self, status, number=signal.SIGTERM):
        self.process.send_signal(number)
        self.exits(status)


class Bridges(contextlib.ExitStack):
    """They share a spool and a group."""

    def __init__(self, folder):
        super().__init__()
        self.spool, self.group, self._folder = folder / "spool", uuid.uuid4().hex[:8], folder

    def start(self, farm, command, *flags, environment=None, **options):
        log_file = self._folder / f"{uuid.uuid4().hex}.log"
        argv = ["slicefarm", "bridge", command, *flags, "--cluster", farm.file, "--spool", self.spool]
        argv += [] if command == "deliver" else ["--group", self.group]
        with log_file.open("w") as log:
            process = subprocess.Popen(
                list(map(str, argv)), stderr=log, env=os.environ | (environment or {}), **options
            )
        self.enter_context(process)
        self.callback(process.kill)
        return Bridge(process, log_file)

    def connect(self, *arguments, **options):
        bridge = self.start(*arguments, **options)
        bridge.says("Connected to")
        return bridge

    def has_let_go(self):
        """Of every frame. A status counts one a little before its sender hears that it is saved."""
        return not any(file.name.removesuffix(".draft").isdecimal() for file in (self.spool / "frames").iterdir())

    def held_files(self):
        return [file for file in (self.spool / "frames").iterdir() if file.name.isdecimal()]


def rerun_as_told(bridge, farm, scan):
    """Follows the bridge's advice for a scan with lost frames, and returns the new scan's name."""
    (advice,) = bridge.says(r"with: (slicefarm rerun .*)")
    farm.wait(scan, "stalled")
    subprocess.run([*advice.split(), "--cluster", farm.file], check=True, capture_output=True, timeout=100)
    return f"{scan.name}-incomplete"
