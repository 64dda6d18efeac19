import contextlib
import itertools
import os
import random
import tempfile
import threading
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from slicefarm.engine.footprint import Footprint
from slicefarm.engine.sums_memory import SumsMemory, loaded
from slicefarm.worker import patient_disk
from slicefarm.worker.spilling import FiledMemory, SectorFile, scratch_bytes
from tests.waiting import eventually
from tests.worker.workshop import Acquisition, Workshop, declared


def descriptors_in(folder):
    for link in list(Path("/proc/self/fd").iterdir()):
        with contextlib.suppress(OSError):
            if link.readlink().is_relative_to(folder):
                yield int(link.name)


def test_what_is_filed_comes_back_unchanged_is_never_mapped_and_goes_with_its_arrays(tmp_path):
    memory = FiledMemory(SectorFile.new(str(tmp_path)), str(tmp_path), SumsMemory())
    sectors, wanted = [b"", b"a" * 700_000, b"b" * 3_000_000, b"c"], np.zeros((9, 1000), np.float32)
    sums, kept = memory.filed(wanted.shape), list(map(memory.keep, sectors))
    for blocks in (np.array([0, 1, 4, 5, 8]), slice(3, 6), slice(0, 0)):
        sums[blocks] = wanted[blocks] = sums[blocks] + np.arange(9000, dtype=np.float32).reshape(9, -1)[blocks]
    sums.clear([4])
    wanted[4] = 0
    assert loaded(kept) == sectors and (sums[:] == wanted).all()
    assert str(tmp_path) not in Path("/proc/self/maps").read_text() and not list(tmp_path.iterdir())
    assert len(list(descriptors_in(tmp_path))) == 2
    del memory, sums, kept
    eventually(lambda: not list(descriptors_in(tmp_path)))


@pytest.mark.parametrize("harm", ["zeros", "flipped bits", "lost writes", "cut off"])
async def test_damage_to_any_file_is_noticed(tmp_path, harm):
    made = Acquisition(declared(center=None, remove_rings=True), axis=258)
    for victim in itertools.count():
        (folder := tmp_path / str(victim)).mkdir()
        with Workshop(made, scratch=SimpleNamespace(folder=str(folder))) as shop:
            await shop.take(range(70))
            earlier = {file: os.pread(file, 10**8, 0) for file in descriptors_in(folder)}
            await shop.take(range(70, 120))
            if victim == len(files := [file for file in sorted(earlier) if os.fstat(file).st_size]):
                break
            data = bytearray(os.pread(file := files[victim], 10**8, 0))
            for place in random.Random(0).sample(range(len(data)), 1 + len(data) // 10_000):
                data[place] ^= 1
            os.ftruncate(file, 0)
            os.ftruncate(file, 0 if harm == "cut off" else len(data))
            os.pwrite(file, {"flipped bits": data, "lost writes": earlier[file]}.get(harm, b""), 0)
            with pytest.raises(OSError, match="other than they were written"):
                await shop.finish(range(120, made.settings.frames))
    assert victim >= 3, "Open cells, kept samples and finished sectors each have a file."


@pytest.mark.parametrize("has_a_slit", [False, True])
async def test_the_exact_pass_of_sums_on_disk_takes_only_as_many_rows_at_a_time_as_fit(tmp_path, has_a_slit):
    turn = {"arc_deg": 360, "center": 256} if has_a_slit else {"arc_deg": 340, "center": None}
    made = Acquisition(declared(rows=12, **turn), 256 if has_a_slit else 280)
    made.frames[:, :, : 150 * has_a_slit] = 100
    row_mb, most_rows = Footprint.of(declared(arc_deg=360)).row_bytes / 1e6, []
    with Workshop(made, 6, SimpleNamespace(folder=str(tmp_path)), memory_mb=3.5 * row_mb) as shop:
        add, jobs = shop.computer.add, lambda: shop.conveyor.jobs.values()

        async def counting(chunk):
            begun = (job for job in jobs() if job.position + job.computing and not job.in_sectors)
            most_rows.append(sum(len(job.exact_rows or job.task.rows) for job in begun))
            await add(chunk)

        shop.computer.add = counting
        assert await shop.finish() == made.reconstructed()
    assert 1 < max(most_rows) < 6


@pytest.mark.parametrize(
    ("module", "call"), [(os, "pwrite"), (os, "preadv"), (os, "pread"), (tempfile, "TemporaryFile")]
)
def test_a_disk_that_hangs_raises_until_it_answers_again(tmp_path, monkeypatch, module, call):
    def use():
        memory = FiledMemory(SectorFile.new(str(tmp_path)), str(tmp_path), SumsMemory())
        (sums := memory.filed((2, 10)))[:] = np.ones((2, 10), np.float32)
        return sums[:].sum(), loaded([memory.keep(b"abc")])

    thawed, sound = threading.Event(), getattr(module, call)
    with monkeypatch.context() as patch:
        patch.setattr(module, call, lambda *some, **more: (thawed.wait(60), sound(*some, **more))[1])
        patch.setattr(patient_disk, "_LOOK_S", 0.05)
        try:
            for _ in range(2):
                with pytest.raises(OSError, match="does not answer"):
                    use()
        finally:
            thawed.set()
            eventually(lambda: not patient_disk._overdue)
    assert use() == (20, [b"abc"])


def test_a_folder_in_memory_or_a_missing_one_takes_nothing(tmp_path):
    assert scratch_bytes("/dev/shm", 1) == scratch_bytes(str(tmp_path / "missing"), 1) == 0
