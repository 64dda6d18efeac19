"""The faults do what their names say. A fault that did nothing would make every campaign pass."""

import os
import random
import subprocess
import sys
import textwrap
import time
from pathlib import Path

import pytest

from checker.lab import copies
from checker.lab.clock import Clock
from checker.lab.disks import Folder
from checker.lab.plan import DESTRUCTIVE, KINDS, TARGETS, draw_plan
from checker.lab.system import PRIVATE, why_impossible
from slicefarm.store.disk import Disk

PRELUDE = """
import errno, os, pathlib, socket, subprocess, sys, time
from checker.lab import copies
from slicefarm.store.disk import Disk
from checker.lab.disks import Volume
from checker.lab.network import Bridge
root = pathlib.Path(sys.argv[1], "disk")
"""


@pytest.fixture
def privately(tmp_path):
    """Runs a script in namespaces of its own, and returns the words that it printed."""

    def run(kind, script):
        if reason := why_impossible(kind):
            pytest.skip(reason)
        command = [*PRIVATE, sys.executable, "-c", PRELUDE + textwrap.dedent(script), tmp_path]
        return subprocess.check_output(command, text=True, cwd=Path(__file__).parents[2]).split()

    return run


def test_power_loss_drops_what_was_not_synced(privately):
    script = """
        disk = Volume(root)
        with open(root / "synced", "w", buffering=1) as file:
            file.write("kept\\n")
            os.fsync(file.fileno())
            file.write("lost\\n")
        (root / "unsynced").write_text("lost")
        disk.cut_power()
        disk.restore_power()
        print((root / "synced").read_text(), (root / "unsynced").exists())
    """
    assert privately("power", script) == ["kept", "False"]


def test_a_full_disk_refuses_writes_until_it_heals(privately):
    script = """
        with Volume(root).full():
            try:
                (root / "blob").write_bytes(bytes(8192))
            except OSError as error:
                print(errno.errorcode[error.errno])
        print((root / "blob").write_bytes(bytes(8192)))
    """
    assert privately("full", script) == ["ENOSPC", "8192"]


def test_a_slow_disk_delays_syncs(privately):
    script = """
        with Volume(root).slow([os.getpid()], writes_per_s=10), open(root / "blob", "wb", buffering=0) as file:
            start = time.monotonic()
            for _ in range(10):
                file.write(bytes(4096))
                os.fsync(file.fileno())
            print(time.monotonic() - start)
    """
    assert float(privately("slow", script)[0]) > 0.5


def test_a_one_way_cut_drops_only_that_direction_until_it_is_mended(privately):
    script = """
        network = Bridge(["left", "right"])
        LISTEN = '''
        import select, socket
        s = socket.socket(type=socket.SOCK_DGRAM); s.bind(("", 9)); print(flush=True)
        print(bool(select.select([s], [], [], 1.5)[0]))'''
        def arrives(sender, receiver):
            ear = subprocess.Popen([*network.enter(receiver), sys.executable, "-c", LISTEN], stdout=subprocess.PIPE)
            ear.stdout.readline()
            subprocess.run([*network.enter(sender), "bash", "-c", f"echo >/dev/udp/{network.address(receiver)}/9"])
            return ear.communicate()[0].decode()
        network.cut("one", [("left", "right")])
        print(arrives("left", "right"), arrives("right", "left"))
        network.mend("one")
        print(arrives("left", "right"))
    """
    assert privately("one_way", script) == ["False", "True", "True"]


def test_the_wall_clock_of_a_running_process_jumps(tmp_path):
    clock = Clock(tmp_path / "node.clock")
    command = [sys.executable, "-c", "import time; print(flush=True); input(); print(time.time(), time.monotonic())"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, env=os.environ | clock.environment, text=True, **pipes) as node:
        node.stdout.readline()
        clock.shift(-86400)
        wall_s, monotonic_s = map(float, node.communicate("\n")[0].split())
    assert wall_s == pytest.approx(time.time() - 86400, abs=60)
    assert monotonic_s == pytest.approx(time.monotonic(), abs=60)


def test_a_disk_loses_one_bit_and_goes_back_in_time(tmp_path):
    disk = Folder(tmp_path / "disk")
    disk.data_dir.mkdir()
    (blob := disk.data_dir / "blob").write_bytes(b"\xff" * 100)
    disk.remember()
    assert disk.flip_bits("*", random.Random(0), at_most=5) == {blob: blob.read_bytes()}
    assert int.from_bytes(blob.read_bytes()).bit_count() == 799
    (disk.data_dir / "newer").touch()
    disk.go_back()
    assert {file.name: file.read_bytes() for file in disk.data_dir.iterdir()} == {"blob": b"\xff" * 100}


def test_bits_are_flipped_inside_the_copies_of_a_pack_and_each_copy_is_seen_as_it_lies(tmp_path):
    blobs = {f"flats.{index}.abc": bytes([index]) * 100 for index in range(9)}
    Disk(tmp_path, print, print).write("5c", blobs)
    damaged = copies.flip_bits(tmp_path, random.Random(0), at_most=4)
    found = dict(copies.contents_in(tmp_path))
    flips = [(int.from_bytes(found[copy]) ^ int.from_bytes(blobs[copy.name])).bit_count() for copy in found]
    assert sorted(flips) == [0] * 5 + [1] * 4 and len(damaged) == 4 and damaged.items() <= found.items()


def test_a_seed_fixes_its_plan_and_200_seeds_put_every_fault_on_every_role():
    plans = [draw_plan(seed, KINDS) for seed in range(200)]
    assert plans[7] == draw_plan(7, KINDS)
    drawn = {(step.kind, step.role) for plan in plans for step in plan.steps}
    seconds = {("second_restart", "ledger"), ("cut_then_kill", "ledger")}
    assert drawn == {(kind, role) for kind, roles in TARGETS.items() for role in roles} | seconds | {
        ("unmount", "store")
    }
    assert any(plan.last_copy for plan in plans)


def test_a_sqlite_ledger_never_loses_its_disk():
    steps = [step for seed in range(200) for step in draw_plan(seed, KINDS, etcd=False).steps]
    assert not [step for step in steps if step.kind in DESTRUCTIVE and step.role == "ledger"]


def test_only_a_pack_with_marked_bytes_counts_as_undescribed(tmp_path):
    (folder := tmp_path / "blobs" / "5c").mkdir(parents=True)
    (folder / "pack").write_bytes(b"torn")

    def found():
        return {copy.name: copies.is_undescribed(copy) for copy in copies.copies_in(tmp_path)}

    assert found() == {"pack": False}
    Disk(tmp_path, on_write=print, on_bad_copy=print).names("5c")
    assert found() == {"index": True, "pack": True}
    (folder / "pack").write_bytes(bytes(4))
    assert found() == {"index": False, "pack": False}
