"""Deleting a scan while its frames still come is no fault of the disk."""

import pytest

from slicefarm.model.errors import Problem
from slicefarm.store.keeping import pack
from slicefarm.store.keeping.disk import Disk

SCAN, BLOBS = "5c" * 8, {f"projections.0.{'0' * 32}": b"pixels"}


@pytest.fixture
def disk(tmp_path):
    return Disk(tmp_path, on_write=lambda _: None, on_bad_copy=lambda _: None)


def test_a_write_whose_scan_is_erased_is_refused_without_blaming_the_disk(disk, monkeypatch):
    append = pack._native.append

    def erase_first(*arguments):
        disk.erase(SCAN)
        append(*arguments)

    monkeypatch.setattr(pack._native, "append", erase_first)
    with pytest.raises(Problem, match="No such file"):
        disk.write(SCAN, BLOBS)
    assert not disk.names(SCAN)
    assert not disk.complaints.recent


def test_a_store_that_has_lost_the_folder_of_all_scans_still_shows_trouble(disk, tmp_path):
    (tmp_path / "blobs").rename(tmp_path / "elsewhere")
    with pytest.raises(Problem, match="No such file"):
        disk.write(SCAN, BLOBS)
    disk.pulse.try_a_write()
    assert "No such file" in disk.pulse.trouble
