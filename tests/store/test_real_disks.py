"""A store's disk on an ext4 of its own. The checker's blobs are too small to be written directly."""

import contextlib
import functools
import itertools
import os
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from checker.lab.disks import Volume
from checker.lab.system import PRIVATE, why_unprivileged
from slicefarm.blobs.format import pack_blocks
from slicefarm.model.errors import Problem
from slicefarm.store.joining.drafts import Draft, Ends
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.keeping.pulse import Pulse


@functools.lru_cache(1000)
def blob_of(name):
    rng = random.Random(name)
    return pack_blocks(name, rng.randbytes(rng.choice([400, 9000, 100_000, 700_000])))


def opened(volume):
    return Disk(volume.data_dir, lambda _: None, lambda _: None)


def power_cuts(volume, cuts=8):
    kept, dropped, rows, cutting, is_off = set(), set(), itertools.count(), threading.Event(), threading.Event()

    def write(disk):
        while True:
            names = [f"slices.{next(rows)}.abc" for _ in range(random.randint(1, 3))]
            disk.write("5c", {name: blob_of(name) for name in names})
            kept.update(names)

    def draft(disk):
        while True:
            blob, draft = blob_of(name := f"slices.{next(rows)}.abc"), Draft(disk, "5c", 1 << 20)
            Draft.append({draft: blob[30 : len(blob) // 2]})
            Draft.commit({draft: Ends(name, blob[:30], blob[len(blob) // 2 :])})
            kept.add(name)

    def drop(disk):
        while True:
            listing = disk.listing("5c")
            names = [name for name in kept & listing.sound if random.random() < 0.2] + list(listing.damaged)
            kept.difference_update(names)
            began_after_the_cut = is_off.is_set()
            disk.drop("5c", names, listing.ticket)
            if began_after_the_cut or not cutting.is_set():  # A sync that overlaps ext4's shutdown can succeed in vain.
                dropped.update(names)
            time.sleep(0.05)

    for _ in range(cuts):
        with ThreadPoolExecutor(5) as pool:
            disk, before = opened(volume), len(kept | dropped)
            jobs = [pool.submit(job, disk) for job in (write, write, write, draft, drop)]
            while len(kept | dropped) < before + 30 and not any(job.done() for job in jobs):
                time.sleep(0.005)
            assert not any(job.done() for job in jobs)
            time.sleep(random.uniform(0, 0.1))
            cutting.set()
            volume.cut_power()
            is_off.set()
        assert all(isinstance(job.exception(), Problem | OSError) for job in jobs)
        volume.restore_power()
        cutting.clear()
        is_off.clear()
        sound = (disk := opened(volume)).listing("5c").sound
        assert not kept - sound, "Written copies were lost"
        assert not sound & dropped, "Dropped copies came back"
        assert all(disk.read_whole("5c", name) == blob_of(name) for name in sound)
        kept.update(sound)


def no_room_at_all(volume):
    blobs = {name: blob_of(name) for name in (f"slices.{row}.abc" for row in range(100))}
    opened(volume).write("5c", blobs)
    (volume.data_dir / "blobs/5c/index").unlink()
    with volume.full():
        with contextlib.suppress(Problem):
            (disk := opened(volume)).write("5c", {"slices.100.abc": blob_of("slices.100.abc")})
        assert {name: disk.read_whole("5c", name) for name in disk.listing("5c").sound} == blobs
        disk.drop("5c", list(blobs), disk.listing("5c").ticket)
        assert disk.scans() == []


@pytest.mark.skipif(bool(why_unprivileged()), reason=f"It needs a file system of its own, but {why_unprivileged()}")
@pytest.mark.parametrize("story", [power_cuts, no_room_at_all])
def test_what_was_written_stays_and_what_was_dropped_is_gone(story, tmp_path):
    play(story, tmp_path)


def idle_and_throttled(volume):
    pulse = Pulse(volume.root)
    with volume.slow([os.getpid()], writes_per_s=10):
        for _ in range(3):
            time.sleep(1)
            pulse.try_a_write()
    print(pulse.write_s)
    assert pulse.write_s > 0.1


@pytest.mark.skipif(bool(why_unprivileged()), reason=f"It needs a file system of its own, but {why_unprivileged()}")
def test_an_idle_store_finds_that_its_disk_takes_only_ten_writes_a_second(tmp_path):
    play(idle_and_throttled, tmp_path)


def play(story, tmp_path):
    command = [*PRIVATE, sys.executable, "-m", "tests.store.test_real_disks", story.__name__, tmp_path / "disk"]
    subprocess.run(command, check=True, cwd=Path(__file__).parents[2])


if __name__ == "__main__":
    globals()[sys.argv[1]](Volume(Path(sys.argv[2])), *map(int, sys.argv[3:]))
