"""A store's memory for settings is bounded by their size too, but never at the cost of a scan that is sending."""

from slicefarm.store.receiving.remembered import MOST_BYTES, MOST_SCANS, QUIET_S, Remembered

LONG_BYTES = MOST_BYTES // 4


def meet(remembered, name, size_bytes, now_s):
    for each in (surplus := remembered.add(name, size_bytes, now_s)):
        remembered.drop(each)
    return surplus


def test_long_scans_that_have_gone_quiet_are_forgotten():
    remembered = Remembered()
    forgotten = [name for number in range(60) for name in meet(remembered, f"s{number}", LONG_BYTES, number * QUIET_S)]
    assert forgotten == [f"s{number}" for number in range(56)]


def test_long_scans_that_are_sending_are_kept():
    remembered = Remembered()
    assert not any(meet(remembered, f"s{number}", LONG_BYTES, 0) for number in range(14))
    for number in range(1, 14):
        remembered.use(f"s{number}", 100)
    assert meet(remembered, "next", LONG_BYTES, 101) == ["s0"]


def test_among_many_small_scans_the_one_that_sent_longest_ago_goes():
    remembered = Remembered()
    assert not any(meet(remembered, f"s{number}", 100, 0) for number in range(MOST_SCANS))
    remembered.use("s0", 1)
    remembered.use("unknown", 1)
    assert meet(remembered, "next", 100, 2) == ["s1"]
