"""Taking a node's data_dir."""

import os
import stat

import psutil
import pytest

from slicefarm.ledger.formats import claim_folder
from slicefarm.model.errors import Problem


def test_a_folder_that_exists_is_closed_to_others_at_every_start(tmp_path):
    for _ in range(2):
        tmp_path.chmod(0o775)
        with claim_folder(tmp_path):
            assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o700


@pytest.mark.parametrize(("mode", "owned"), [(0o1777, True), (0o777, False)], ids=["like-tmp", "another-users"])
def test_a_folder_that_is_not_ours_to_close_is_refused_untouched(tmp_path, monkeypatch, mode, owned):
    tmp_path.chmod(mode)
    if not owned:
        monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    with pytest.raises(Problem, match="cannot be made private"), claim_folder(tmp_path):
        pass
    assert (stat.S_IMODE(tmp_path.stat().st_mode), list(tmp_path.iterdir())) == (mode, [])


@pytest.mark.parametrize("emptied", [False, True])
def test_a_folder_is_one_node_s_by_any_path_until_that_node_ends(tmp_path, emptied):
    (link := tmp_path / "link").symlink_to(folder := tmp_path / "folder")
    with claim_folder(folder):
        for file in folder.iterdir() if emptied else ():
            file.unlink()
        with pytest.raises(Problem, match="Another node is running"), claim_folder(link):
            pass
    with claim_folder(link):
        pass


def test_holding_a_folder_keeps_no_file_open_for_writing(tmp_path):
    with claim_folder(tmp_path):
        assert {file.mode for file in psutil.Process().open_files() if file.path.startswith(str(tmp_path))} == {"r"}
