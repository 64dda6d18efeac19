import numpy as np
import psutil

from slicefarm.engine.sums_memory import SumsMemory
from slicefarm.worker.spilling import FiledMemory, SectorFile, scratch_bytes


def resident_bytes(folder):
    return [each.rss for each in psutil.Process().memory_maps() if str(folder) in each.path]


def test_what_is_let_go_leaves_the_memory_comes_back_unchanged_and_goes_with_its_arrays(tmp_path):
    memory = FiledMemory(SectorFile.new(str(tmp_path)), str(tmp_path), SumsMemory())
    sectors = [b"", b"a" * 700_000, b"b" * 3_000_000, b"c"]
    sums, kept = memory.zeros(10**6), list(map(memory.keep, sectors))
    sums += np.arange(10**6, dtype=np.float32)
    memory.let_go()
    assert set(resident_bytes(tmp_path)) == {0} and not list(tmp_path.iterdir())
    assert kept == sectors and (sums == np.arange(10**6)).all()
    del memory, sums, kept
    assert not resident_bytes(tmp_path)


def test_a_folder_in_memory_or_a_missing_one_takes_nothing(tmp_path):
    assert scratch_bytes("/dev/shm", 1) == scratch_bytes(str(tmp_path / "missing"), 1) == 0
