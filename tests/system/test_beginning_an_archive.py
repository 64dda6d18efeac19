"""Nothing tells an empty folder from a mount point that lacks its mount, so the operator has to."""

import pytest

from tests.export.test_upkeep import says
from tests.system.commands import refusal
from tests.system.scans import random_scan
from tests.system.test_archive_faults import held_up, unmounted
from tests.system.test_retention import archive, archived, blobs_on
from tests.waiting import eventually


@pytest.mark.parametrize("below", ["", "tomography/archive"], ids=["at", "under"])
def test_no_scan_moves_to_a_mount_point_that_was_bare_at_the_first_start(start_farm, tmp_path, below):
    (mount_point := tmp_path / "facility").mkdir()
    (mount_point / "NOT MOUNTED").touch()
    farm = start_farm(workers=1, stores=2, archive_dir=mount_point / below)
    farm.run(scan := random_scan())
    archive(farm, scan)
    eventually(lambda: held_up(farm, scan))
    assert "slicefarm begin-archive" in farm.status(scan)["warnings"][0]
    assert len(blobs_on(farm)) >= 2 * (len(scan.slots) + scan.rows)

    hidden = mount_point.rename(tmp_path / "beneath the mount")
    mount_point.mkdir()
    says(farm, "begin-archive")
    archived(farm, scan)
    farm.check(scan)
    assert [file.name for file in hidden.iterdir()] == ["NOT MOUNTED"]


def test_the_command_can_be_repeated_but_begins_no_second_archive_while_the_first_is_away(start_farm, tmp_path):
    farm = start_farm(workers=1, stores=2, archive_dir=(folder := tmp_path / "archive"))
    farm.run(scan := random_scan())
    archived(farm, scan)
    with unmounted(folder):
        assert "scans that were archived" in refusal("begin-archive", "--cluster", farm.file)
    says(farm, "begin-archive")


def test_the_command_needs_an_archive_dir(farm):
    assert "Set archive_dir" in refusal("begin-archive", "--cluster", farm.file)
