import errno
import gc
import mmap

import psutil
from hypothesis import given, settings
from hypothesis import strategies as st

from slicefarm.engine.sums_memory import SumsMemory


@settings(deadline=None)
@given(st.lists(st.tuples(st.integers(1, 5000), st.integers(0, 3), st.booleans()), max_size=30), st.integers(0, 50_000))
def test_sums_start_at_zero_and_never_share_memory(steps, reserve_bytes):
    memory, held = SumsMemory(), {}
    if reserve_bytes:
        memory.reserve(reserve_bytes, threads=2)
    for mark, (floats, place, lends) in enumerate(steps, 1):
        held.pop(place, None)
        if lends:
            memory.lend()
        sums = memory.zeros(floats)
        assert len(sums) == floats and not sums.any()
        sums[:] = mark
        held[place] = sums[floats // 2 :], mark  # A view keeps it in use.
        del sums
        assert all((view == own).all() for view, own in held.values())


def test_memory_is_used_again_and_does_not_pile_up():
    gc.collect()  # Or what earlier tests have left could go meanwhile.
    memory, before = SumsMemory(), psutil.Process().memory_info().rss
    for count in (4, 1, 8, 2, 1):
        held = [memory.zeros(25_000_000 // count) for _ in range(count)]
        for sums in held:
            sums[:] = 1
        del held, sums
    assert 90e6 < psutil.Process().memory_info().rss - before < 140e6


def test_sums_of_any_size_take_no_fresh_page_while_they_fit_the_reserve():
    (memory := SumsMemory()).reserve(101_000_000, threads=2)
    before = psutil.Process().memory_info().rss
    for count in (4, 1, 8):
        held = [memory.zeros(25_000_000 // count) for _ in range(count)]
        for sums in held:
            sums[:] = 1
        assert psutil.Process().memory_info().rss - before < 10e6
        del held, sums
        memory.lend()


def test_sums_need_no_advice_to_be_named_by_python_or_taken_by_the_kernel(monkeypatch):
    class Deaf(mmap.mmap):
        def madvise(self, advice):
            raise OSError(errno.EINVAL, "Invalid argument")

    for name in [name for name in vars(mmap) if name.startswith("MADV_")]:
        monkeypatch.delattr(mmap, name)
    monkeypatch.setattr(mmap, "mmap", Deaf)
    memory = SumsMemory()
    memory.zeros(5000)[:] = 1
    memory.lend()
    assert not memory.zeros(5000).any()


def test_scratch_keeps_its_pages_through_smaller_uses_until_sums_need_them():
    memory = SumsMemory()
    for floats in (5000, 10, 4000):
        memory.empty(floats)[:] = 1
        assert memory.mapped_bytes == 20_000
    assert not memory.zeros(6000).any() and memory.mapped_bytes == 24_000
