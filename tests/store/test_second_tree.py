"""An archive whose `second-copies/` is another file system. A link to it stands for the mount."""

import shutil
from unittest.mock import AsyncMock

import pytest

from slicefarm.archive.folder import FolderArchive
from slicefarm.blobs.format import pack_blocks
from slicefarm.blobs.protocol import ArchiveErasure, ArchiveRequest
from slicefarm.ledger.places import LedgerPlaces
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import LedgerNode
from slicefarm.store.archiving.service import ArchiveService

BLOB = "projections.0.ab"


class Site:
    def __init__(self, folder):
        self.first, self.second = folder / "archive", folder / "other"
        self.mount_point = self.first / "second-copies"
        self.second.mkdir()
        for scan_id in ("0a", "0b"):
            FolderArchive(self.first).put(f"{scan_id}/{BLOB}", pack_blocks(BLOB, b"pixels!!"))
        (self.first / "identity-0").touch()
        self.mount_point.symlink_to(self.second)
        ledgers = LedgerPlaces([LedgerNode(name="l", port=1, data_dir="l")])
        self.service = ArchiveService(FolderArchive(self.first), None, ledgers, AsyncMock())

    def check(self, scan_id):
        return self.service._check("identity-0", ArchiveRequest(scan_id, [BLOB]))

    def unmount(self):
        self.mount_point.unlink()
        self.mount_point.mkdir()


@pytest.fixture
def site(tmp_path, monkeypatch):
    site = Site(tmp_path)
    monkeypatch.setattr(FolderArchive, "is_apart", lambda *_: site.mount_point.is_symlink(), raising=False)
    assert site.check("0a").copies == {BLOB: 2}
    return site


def test_a_bare_mount_point_gets_no_copy(site):
    site.unmount()
    assert (check := site.check("0b")).copies == {BLOB: 1} and "Is it mounted?" in check.trouble
    site.mount_point.rmdir()
    site.mount_point.symlink_to(site.second)
    assert (check := site.check("0b")).copies == {BLOB: 2} and not check.trouble


def test_what_the_absent_tree_may_hold_is_neither_lost_nor_erased(site):
    site.unmount()
    (site.first / "0a" / BLOB).unlink()
    assert BLOB in site.check("0a").forbidden
    with pytest.raises(Problem, match="Is it mounted"):
        site.service._erase("identity-0", ArchiveErasure("0a", False, None))


def test_a_new_disk_is_filled_on_the_operators_word(site):
    shutil.rmtree(site.second)
    site.second.mkdir()
    assert str(site.mount_point / "identity-0") in site.check("0a").trouble
    (site.mount_point / "identity-0").touch()
    assert site.check("0a").copies == {BLOB: 2}


def test_only_another_file_system_is_apart(tmp_path):
    (tmp_path / "plain").mkdir()
    (tmp_path / "other").symlink_to("/proc")
    assert [FolderArchive(tmp_path).is_apart(each) for each in ("none/", "plain/", "other/")] == [False, False, True]
