"""A new archive is not begun on what is seen to be a bare mount point."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from slicefarm.ledger import mounts
from slicefarm.ledger.mounts import why_unmounted
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.errors import Problem

OTHER_FILE_SYSTEM = Path("/proc")


@pytest.fixture
def mount_point(tmp_path, monkeypatch):
    monkeypatch.setattr(mounts, "_FSTAB", tmp_path / "fstab")
    (folder := tmp_path / "the facility").mkdir()
    return folder


def list_in_fstab(folder):
    escaped = str(folder).replace(" ", r"\040")
    mounts._FSTAB.write_text(f"# Comment\n\n/dev/sda2 none swap sw\nserver:/ {escaped} nfs defaults\nproc /proc proc\n")


def test_a_mount_point_that_fstab_lists_must_be_mounted(mount_point, tmp_path):
    assert not why_unmounted(mount_point / "archive", tmp_path)
    list_in_fstab(mount_point)
    assert "nothing is mounted" in why_unmounted(mount_point / "archive", tmp_path)
    assert not why_unmounted(OTHER_FILE_SYSTEM, tmp_path)
    assert not why_unmounted(tmp_path / "archive", tmp_path)


def test_so_must_one_that_has_a_mount_unit(mount_point, tmp_path, monkeypatch):
    monkeypatch.setattr(mounts, "_UNITS", tmp_path)
    (tmp_path / "gone.mount").symlink_to("nothing")
    (tmp_path / "proc.mount").write_text(f"[Mount]\n#Where={tmp_path}\nWhere=/proc\n")
    (tmp_path / "facility.mount").write_text(f"[Mount]\nWhat=server:/\nWhere={mount_point}\n")
    assert "facility.mount lists" in why_unmounted(mount_point / "archive", tmp_path)
    assert not why_unmounted(OTHER_FILE_SYSTEM, tmp_path)
    assert not why_unmounted(tmp_path / "archive", tmp_path)


def test_no_scan_moves_from_a_data_disk_to_an_empty_folder_of_the_root_file_system(mount_point, tmp_path, monkeypatch):
    monkeypatch.setattr(mounts, "_ROOT", tmp_path)
    for archive in (mount_point, mount_point / "archive"):
        assert "bare mount point" in why_unmounted(archive, OTHER_FILE_SYSTEM)
    assert not why_unmounted(tmp_path / "archive", OTHER_FILE_SYSTEM)


def test_an_empty_folder_under_mnt_is_no_archive_even_beside_the_stores(tmp_path, monkeypatch):
    monkeypatch.setattr(mounts, "_ROOT", tmp_path)
    (folder := tmp_path / "mnt/facility").mkdir(parents=True)
    for archive in (folder, folder / "archive"):
        assert "bare mount point" in why_unmounted(archive, tmp_path)
    assert not why_unmounted(tmp_path / "mnt/new", tmp_path)


def test_a_bind_mount_within_one_file_system_is_mounted(mount_point, tmp_path, monkeypatch):
    list_in_fstab(mount_point)
    monkeypatch.setattr(mounts, "_ROOT", tmp_path)
    monkeypatch.setattr("psutil.disk_partitions", lambda **_: [SimpleNamespace(mountpoint=str(mount_point))])
    assert not why_unmounted(mount_point, OTHER_FILE_SYSTEM)


def test_up_writes_nothing_to_a_bare_mount_point(mount_point, tmp_path):
    list_in_fstab(mount_point)
    plan = LocalPlan(archive_dir=mount_point / "archive")
    with pytest.raises(Problem, match="nothing is mounted"), local_cluster(tmp_path / "farm", plan):
        pass
    assert not list(mount_point.iterdir())
