"""A member reads every key once, in pages of bounded size, without walking the keys over and over."""

import bisect
import random

import pytest

from slicefarm.ledger.etcd.gateway import Range, Record
from slicefarm.ledger.etcd.paging import Unread
from slicefarm.ledger.protocol import MAX_BYTES

SMALL, MANIFEST, HUGE = bytes(50), bytes(160_000), bytes(MAX_BYTES)


def ids(count):
    rng = random.Random(count)
    return [b"%032x" % rng.getrandbits(128) for _ in range(count)]


def read_all(records):
    """Returns the bytes in the largest page, and how many keys etcd has walked."""
    keys, unread, read, largest, walked = sorted(records), [Unread()], [], 0, 0
    while unread:
        span = unread.pop()
        first, end = bisect.bisect_left(keys, span.start), bisect.bisect_left(keys, span.end)
        page = keys[first : min(end, first + span.limit)]
        unread += span.after(
            Range(kvs=[Record(k, records[k]) for k in page], more=len(page) < end - first, count=end - first)
        )
        read += page
        largest, walked = max(largest, sum(len(records[key]) for key in page)), walked + end - first
    assert sorted(read) == keys
    return largest, walked


def test_manifests_behind_and_among_many_small_records_come_in_small_pages():
    records = {b"data/ids/" + each: SMALL for each in ids(20_000)}
    records |= {b"data/scan/%s/manifest" % each: MANIFEST for each in ids(3000)}
    records |= {b"data/scan/%s/frames/%d" % (each, n): SMALL for each in ids(4) for n in range(6000)}
    assert read_all(records)[0] < 3 * MAX_BYTES


def test_the_walking_grows_about_as_the_ledger_does():
    records = {b"data/%s/%s" % (folder, each): SMALL for folder in (b"ids", b"scans") for each in ids(150_000)}
    assert read_all(records)[1] < 25 * len(records)


@pytest.mark.parametrize("value", [SMALL, HUGE], ids=["small", "huge"])
def test_keys_that_begin_one_another_are_all_read(value):
    read_all({b"data/" + part * length: value for part in (b"/", b"a", b"\0", "é".encode()) for length in range(40)})
