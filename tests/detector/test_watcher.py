"""What the watcher tries and tells, without a cluster."""

import errno
import os
from pathlib import Path

import pytest

from slicefarm.detector.watching import Watcher


def once(folder, attempt, match="*"):
    told = {}
    watcher = Watcher(
        folder, match, attempt, lambda path, what: told.update({path.name: str(what)}), lambda _: False, 1, 4
    )
    return watcher.run(once=True), told


@pytest.mark.parametrize("match", ["*", "*/*.h5"])
def test_a_folder_that_cannot_be_read_is_a_failure(tmp_path, monkeypatch, match):
    def refusing(call):  # Rights do not stop root.
        def list_folder(path):
            if path == tmp_path / "sand":
                raise PermissionError(errno.EACCES, "Permission denied")
            return call(path)

        return list_folder

    (tmp_path / "sand").mkdir()
    monkeypatch.setattr(os, "scandir", refusing(os.scandir))
    monkeypatch.setattr(Path, "iterdir", refusing(Path.iterdir))
    assert once(tmp_path, None, match) == (1, {"sand": "It cannot be read: Permission denied."})
