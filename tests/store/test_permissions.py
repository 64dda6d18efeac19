"""Files that another user has restored, and that the store may not read or erase."""

import errno
import os
import shutil
from pathlib import Path

import pytest

from slicefarm.blobs.protocol import UNREADABLE
from slicefarm.local.inspection import obstacles
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import LedgerNode, Node, StoreNode
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk
from tests.store.test_disk import BLOB, NAME
from tests.store.test_failing_disks import fail_for, failing


def started(folder):
    return Disk(folder, on_write=lambda _: None, on_bad_copy=lambda _: None)


@pytest.mark.parametrize("file", ["pack", "index", NAME])
def test_a_copy_that_the_store_may_not_read_is_unreachable_and_not_lost(tmp_path, monkeypatch, file):
    started(tmp_path).write("5c", {NAME: BLOB})
    folder = tmp_path / "blobs/5c"
    if file == NAME:
        (folder / NAME).write_bytes(BLOB)
    before, disk = sorted(folder.iterdir()), started(tmp_path)
    with monkeypatch.context() as refusing:
        for owner, function in ((os, "open"), (Path, "read_bytes")):
            fail_for(refusing, owner, function, errno.EACCES, lambda path, *_: Path(path) == folder / file)
        with pytest.raises(NoCopyError):
            disk.read_whole("5c", NAME)
        assert disk.summary("5c") == UNREADABLE
        with pytest.raises(Problem, match="Permission denied"):
            disk.listing("5c")
    assert "Permission denied" in disk.complaints.recent
    assert sorted(folder.iterdir()) == before
    assert bytes(disk.read_whole("5c", NAME)) == bytes(BLOB)
    assert disk.listing("5c").sound == {NAME}


@pytest.mark.parametrize(("code", "is_trouble"), [(errno.EACCES, True), (errno.EIO, True), (errno.ENOTEMPTY, False)])
def test_a_folder_that_cannot_be_erased_is_the_stores_trouble(tmp_path, monkeypatch, code, is_trouble):
    (disk := started(tmp_path)).write("5c", {NAME: BLOB})
    monkeypatch.setattr(shutil, "rmtree", failing(code))
    with pytest.raises(Problem, match="Cannot erase"):
        disk.erase("5c")
    assert ("blobs/5c" in disk.complaints.recent) == is_trouble


@pytest.mark.parametrize("denied", ["", "blobs", "blobs/5c", "blobs/5c/pack", "blobs/5c/index"])
def test_check_names_what_the_store_may_not_use(tmp_path, monkeypatch, denied):
    started(folder := tmp_path / "s0").write("5c", {NAME: BLOB})
    stores = [StoreNode(name=f"s{n}", port=3 + n, data_dir=f"{tmp_path}/s{n}", machine=str(n)) for n in range(2)]
    config = ClusterConfig(
        secret="s" * 32,
        ledgers=[LedgerNode(name="l", port=1, data_dir=f"{tmp_path}/l")],
        coordinators=[Node(name="c", port=2, data_dir=f"{tmp_path}/c")],
        stores=stores,
    )
    path, access = folder / (denied or "notes"), os.access
    monkeypatch.setattr(os, "access", lambda asked, mode: access(asked, mode) and not (mode and asked == path))
    found = [each.partition(". Give")[0] for each in obstacles(config, config.nodes)]
    assert found == [f"s0 may not read and write {path}"] * bool(denied)
