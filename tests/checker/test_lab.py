"""The faults do what their names say. A fault that did nothing would make every campaign pass."""

import hashlib
import os
import random
import subprocess
import sys
import textwrap
import time
from pathlib import Path

import pytest

from checker.history import Audit, Copy, History
from checker.judge.copies import two_copies
from checker.lab import copies
from checker.lab.clock import Clock
from checker.lab.disks import Folder
from checker.lab.plan import AT_A_FACILITY, CLAIMS, DESTRUCTIVE, IN_PARTS, KINDS, SEQUELS, TARGETS, draw_plan
from checker.lab.system import PRIVATE, why_impossible
from slicefarm.store.keeping.disk import Disk

PRELUDE = """
import errno, mmap, os, pathlib, random, socket, subprocess, sys, time
from checker.lab import copies
from slicefarm.store.keeping.disk import Disk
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


def test_a_bad_sector_fails_the_copies_on_it_with_a_medium_error_until_it_is_written(privately):
    script = """
        volume = Volume(root)
        volume.data_dir.mkdir()
        blobs = {f"flats.{n}.abc": bytes([n]) * 1500 for n in range(30)}
        Disk(volume.data_dir, lambda *_: None, print).write("5c", blobs)
        places = copies.choose_sectors(volume.data_dir, random.Random(0), at_most=1)
        ((pack, at),) = set(places.values())
        with volume.bad_sectors(places.values()):
            print(1 < len(places) < 5, all(copy.read_bytes() == copies.UNREADABLE for copy in places))
            file, page = os.open(pack, os.O_RDWR | os.O_DIRECT), mmap.mmap(-1, 4096)
            try:
                os.preadv(file, [page], at - at % 4096)
            except OSError as error:
                print(error.errno in (errno.ENODATA, errno.EIO))
            print(os.preadv(file, [page], (at - at % 4096 + 8192) % 40960))
            print(os.pwrite(file, page, at - at % 4096), os.preadv(file, [page], at - at % 4096))
            os.close(file)
    """
    assert privately("bad_sector", script) == ["True", "True", "True", "4096", "4096", "4096"]


def test_a_one_way_cut_drops_only_that_direction_until_it_is_mended(privately):
    script = """
        network = Bridge(["left", "right"])
        LISTEN = '''
        import select, socket
        s = socket.socket(type=socket.SOCK_DGRAM); s.bind(("", 9)); print(flush=True); input()
        print(bool(select.select([s], [], [], 1.5)[0]))'''
        def arrives(sender, receiver):
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            ear = subprocess.Popen([*network.enter(receiver), sys.executable, "-c", LISTEN], **pipes)
            ear.stdout.readline()
            subprocess.run([*network.enter(sender), "bash", "-c", f"echo >/dev/udp/{network.address(receiver)}/9"])
            return ear.communicate(b"sent")[0].decode()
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


def test_lines_are_flipped_in_the_index_and_in_the_pack_and_no_blob_is_touched(tmp_path):
    blobs = {f"flats.{index}.abc": bytes([index]) * 100 for index in range(20)}
    Disk(tmp_path, print, print).write("5c", blobs)
    (blobless := tmp_path / "blobs" / "6d").mkdir()
    (blobless / "pack").write_bytes(b"torn")
    files = [tmp_path / "blobs" / name for name in ("5c/index", "5c/pack", "6d/pack")]
    before = [int.from_bytes(file.read_bytes()) for file in files]
    copies.flip_lines(tmp_path, random.Random(0), at_most=10)
    index, pack, other = (
        (int.from_bytes(file.read_bytes()) ^ old).bit_count() for file, old in zip(files, before, strict=True)
    )
    assert 0 < index < 10 and 0 < pack < 10 and index + pack > 10 and other == 1
    assert all(blob in files[1].read_bytes() for blob in blobs.values())


def test_a_disk_changes_places_with_another_and_back(tmp_path):
    disk = Folder(tmp_path / "disk")
    for name in ("foreign", "own"):
        disk.swap()
        (disk.data_dir / name).touch()
    for name in ("foreign", "own"):
        disk.swap()
        assert [file.name for file in disk.data_dir.iterdir()] == [name]


def test_the_first_200_seeds_keep_their_plans_and_get_every_sequel():
    plans = [draw_plan(seed, KINDS) for seed in range(200)]
    faults = repr([(plan.layout, plan.steps, plan.rollback, plan.last_copy) for plan in plans])
    assert hashlib.sha256(faults.encode()).hexdigest().startswith("2237ea1ddbda44c2")
    sequels = [plan.sequel for plan in plans if plan.sequel]
    assert {sequel.kind for sequel in sequels} == {*SEQUELS, "kill"}
    assert {sequel.role for sequel in sequels if sequel.kind == "foreign"} == {"ledger", "coordinator", "store"}
    assert all(sequel.claims == list(CLAIMS) for sequel in sequels)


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


def test_faults_amid_sectors_leave_the_rest_of_each_plan_as_it_was():
    plans = {seed: draw_plan(seed, KINDS) for seed in range(200)}
    for seed, plan in plans.items():
        assert repr(plan) == repr(draw_plan(seed, [kind for kind in KINDS if kind not in IN_PARTS]))
    assert {step.kind for plan in plans.values() for step in plan.in_parts} == set(IN_PARTS.values())


def test_a_facility_s_runs_have_every_kind_on_three_racks_and_other_runs_have_none():
    plan = draw_plan(0, list(AT_A_FACILITY))
    assert {step.kind for step in plan.at_a_facility} == {*AT_A_FACILITY}
    assert len({node.rack for node in plan.layout.nodes()}) == 3
    assert not any(draw_plan(seed, KINDS).at_a_facility or "rack" in repr(draw_plan(seed, KINDS)) for seed in range(50))


@pytest.mark.parametrize(
    ("racks", "file", "is_kept"),
    [
        ("ab", "flats.0.d", True),
        ("aa", "flats.0.d", False),
        ("ab", "manifest.0.d", False),
        ("aab", "manifest.0.d", True),
    ],
)
def test_a_facility_s_audit_wants_two_racks_and_a_third_copy_of_what_has_ended(racks, file, is_kept):
    found = [Copy(f"machine-{number}", "5c", file, "bytes", rack=rack) for number, rack in enumerate(racks)]
    assert is_kept != any(two_copies(History([Audit(at_s=0, copies=found, ended_copies=3)])))
