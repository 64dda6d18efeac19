"""Nothing tells an empty folder from a mount point that lacks its mount, so the operator has to."""

import os
import tempfile

import psutil
import pytest
from msgspec.structs import replace

from tests.export.test_upkeep import says
from tests.system.commands import refusal
from tests.system.scans import random_scan
from tests.system.test_archive_faults import held_up, unmounted
from tests.system.test_retention import archive, archived, blobs_on, restart_with
from tests.waiting import eventually


@pytest.mark.parametrize(("below", "is_there"), [("", True), ("tomography/archive", True), ("", False)])
def test_no_scan_moves_to_a_mount_point_that_was_bare_at_the_first_start(start_farm, tmp_path, below, is_there):
    """Some mount points exist only while they are mounted."""
    mount_point = tmp_path / "facility"
    if is_there:
        mount_point.mkdir()
    farm = start_farm(workers=1, stores=2, archive_dir=mount_point / below, begins_archive=False)
    farm.run(scan := random_scan())
    archive(farm, scan)
    eventually(lambda: held_up(farm, scan))
    assert "slicefarm begin-archive" in farm.status(scan)["warnings"][0]
    assert len(blobs_on(farm)) >= 2 * (len(scan.slots) + scan.rows)

    if below or not is_there:
        assert "No such file" in farm.http.put(f"{farm.endpoints[0]}/v1/cluster/archive").text
    assert not list(mount_point.glob("*"))
    (mount_point / below).mkdir(parents=True, exist_ok=True)
    says(farm, "begin-archive")
    archived(farm, scan)
    farm.check(scan)


@pytest.mark.parametrize("store", ["store-0", "store-1"])
def test_the_command_leaves_nothing_behind_if_one_store_lacks_the_mount(start_farm, tmp_path, store):
    for folder in (mounted := tmp_path / "mounted", bare := tmp_path / "bare"):
        folder.mkdir()
    farm = start_farm(workers=1, stores=2, archive_dir=mounted, begins_archive=False)
    restart_with(farm, store, lambda config: replace(config, archive_dir=str(bare)))
    assert "sees another folder" in farm.ask("PUT", "/v1/cluster/archive").text
    assert not [*mounted.iterdir(), *bare.iterdir()]


def test_the_command_can_be_repeated_but_begins_no_second_archive_while_the_first_is_away(start_farm, tmp_path):
    farm = start_farm(workers=1, stores=2, archive_dir=(folder := tmp_path / "archive"))
    farm.run(scan := random_scan())
    archived(farm, scan)
    with unmounted(folder):
        assert "scans that were archived" in refusal("begin-archive", "--cluster", farm.file)
    says(farm, "begin-archive")


def test_stores_on_several_disks_do_not_give_up_their_copies_for_one_disk_without_a_word(start_farm, tmp_path):
    (folder := tmp_path / "archive").mkdir()
    if not os.major(folder.stat().st_dev) or not psutil.disk_partitions():
        pytest.skip("The temporary folder is on no local disk.")
    farm = start_farm(workers=1, stores=2, archive_dir=folder, begins_archive=False)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as elsewhere:

        def moved(config):
            return replace(config, stores=[replace(config.stores[0], data_dir=elsewhere), config.stores[1]])

        restart_with(farm, "store-0", moved)
        assert "--redundant" in refusal("begin-archive", "--cluster", farm.file) and not [*folder.iterdir()]
        says(farm, "begin-archive", "--redundant")
        says(farm, "begin-archive")
        farm.kill("store-0")


def test_the_command_needs_an_archive_dir(farm):
    assert "Set archive_dir" in refusal("begin-archive", "--cluster", farm.file)
