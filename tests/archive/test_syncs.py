import os
import threading

from slicefarm.archive.folder import FolderArchive


def test_the_files_of_a_group_are_synced_side_by_side(tmp_path, monkeypatch):
    both = threading.Barrier(2, timeout=60)
    monkeypatch.setattr(os, "fsync", lambda _: both.wait())
    assert FolderArchive(tmp_path).put_all({"scan/a": b"1", "scan/b": b"2"}) == {}
    assert {file.name: file.read_bytes() for file in (tmp_path / "scan").iterdir()} == {"a": b"1", "b": b"2"}
