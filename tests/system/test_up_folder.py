"""What `up` does to the folders that it is given: it leaks nothing from them, and loses nothing in them."""

import contextlib
import json
import re
import shutil
import stat

import pytest

from slicefarm.local.ports import Ports
from slicefarm.model.config import load_config
from tests.system.commands import refusal, succeeds, up
from tests.system.farm import Farm, scan_path
from tests.system.scans import random_scan
from tests.system.test_retention import archived
from tests.waiting import eventually

SMALL = ("--workers", "1", "--stores", "2")


def mode(path):
    return stat.S_IMODE(path.stat().st_mode)


def readable_by_others(folder):
    for path in folder.iterdir():
        if mode(path) & 0o077:
            yield from readable_by_others(path) if path.is_dir() else [path.name]


def refused(folder, *flags):
    config = (folder / "config.toml").read_bytes()
    line = refusal("up", "--dir", folder, *SMALL, *flags)
    assert (folder / "config.toml").read_bytes() == config
    return line


def leave_archived(folder, archive, *flags):
    with up(folder, *SMALL, "--archive-dir", archive, *flags) as (farm, _):
        farm.begin_archive(archive)
        farm.run(scan := random_scan())
        archived(farm, scan)
    return scan


def test_data_and_logs_are_private_in_an_open_folder_and_in_one_that_was_left_open(tmp_path):
    (tmp_path / "logs").mkdir()
    (mine := tmp_path / "logs/mine.log").touch()
    for path in (tmp_path, mine.parent, mine):
        path.chmod(0o755)
    with up(tmp_path, "--workers", "2", "--stores", "2") as (farm, _):
        farm.run(scan := random_scan())
    assert set(readable_by_others(tmp_path)) <= {"format", "mine.log"}

    for path in [*tmp_path.glob("*-[0-9]"), *tmp_path.glob("logs/*")]:
        path.chmod(0o755)
    with up(tmp_path, *SMALL) as (farm, _):
        farm.check(scan)
    assert set(readable_by_others(tmp_path)) <= {"format", "mine.log"}
    assert [mode(path) for path in (tmp_path, mine.parent, mine)] == [0o755] * 3


@pytest.mark.parametrize("name", ["cluster.json", "format"])
def test_a_file_of_the_user_is_not_replaced(tmp_path, name):
    (file := tmp_path / name).write_text("mine")
    assert f"would replace {file}" in refusal("up", "--dir", tmp_path)
    assert file.read_text() == "mine"


def test_only_its_own_cluster_file_is_removed(tmp_path, cluster_file):
    with up(folder := tmp_path / "farm", *SMALL) as (farm, _):
        own = json.loads(farm.file.read_text())
        succeeds("token", "g", "--cluster", farm.file, "--out", tmp_path / "g.json")
        shutil.copy(tmp_path / "g.json", farm.file)
    described = json.dumps({key: own[key] for key in ("endpoints", "token")})
    assert farm.file.read_text() == (tmp_path / "g.json").read_text()
    for foreign in (farm.file.read_text(), cluster_file.read_text(), described):
        farm.file.write_text(foreign)
        assert "would replace" in refused(folder)
        assert farm.file.read_text() == foreign


@pytest.mark.parametrize("coordinators", ["1", "2"], ids=["sqlite", "etcd"])
def test_another_archive_is_refused_until_the_scans_are_there(tmp_path, coordinators):
    folder, old, new = tmp_path / "farm", tmp_path / "old", tmp_path / "new"
    flags = ("--coordinators", coordinators, "--archive-dir", new)
    scan = leave_archived(folder, old, *flags[:2])
    assert scan.name in refused(folder, *flags)
    assert not new.exists()

    shutil.copytree(old, new)
    (blob := next(new.glob("*/slices.*"))).write_bytes(b"cut")
    assert scan.name in refused(folder, *flags)
    blob.unlink()
    old.rename(away := tmp_path / "away")
    old.mkdir()  # As an archive that is not mounted looks.
    assert scan.name in refused(folder, *flags)

    shutil.copytree(away, new, dirs_exist_ok=True)
    with up(folder, *SMALL, *flags) as (farm, _):
        farm.check(scan)


def test_a_lost_archive_is_named_to_readers_and_can_be_replaced_once_its_scans_are_deleted(tmp_path):
    scan = leave_archived(folder := tmp_path / "farm", tmp_path / "old")
    shutil.rmtree(tmp_path / "old")
    with up(folder, *SMALL) as (farm, _):
        reply = farm.http.get(f"{farm.endpoints[0]}{scan_path(scan.name)}/slices/0")
        assert reply.status_code == 503
        assert "archive cannot be read (it is missing or damaged). Check archive_dir." in reply.text
        assert farm.ask("DELETE", scan_path(scan.name)).ok
    leave_archived(folder, tmp_path / "new")


@pytest.mark.parametrize("inside", [False, True], ids=["outside", "inside"])
def test_a_copy_cannot_erase_the_archived_scans_of_its_original_which_can_still_move(tmp_path, inside):
    folder, copy = tmp_path / "farm", tmp_path / "copy"
    scan = leave_archived(folder, archive := (folder if inside else tmp_path) / "archive")
    shutil.copytree(folder, copy)
    assert f"is a copy of {folder}" in refused(copy, "--archive-dir", archive)
    if not inside:
        assert f"is a copy of {folder}" in refused(copy)
        assert scan.name in refused(copy, "--archive-dir", copy / "archive")
        shutil.copytree(archive, copy / "archive")
    with up(copy, *SMALL, *([] if inside else ["--archive-dir", copy / "archive"])) as (farm, _):
        farm.check(scan)
        farm.ask("DELETE", scan_path(scan.name))
        eventually(lambda: [file.name[:9] for file in (copy / "archive").iterdir()] == ["identity-"])
    assert f"is a copy of {folder}" in refused(copy, "--archive-dir", archive)

    with up(folder.rename(tmp_path / "moved"), *SMALL) as (farm, _):
        farm.check(scan)


def test_a_copy_is_known_after_its_original_has_moved_and_can_be_told_to_replace_it(tmp_path):
    scan = leave_archived(folder := tmp_path / "farm", archive := tmp_path / "archive")
    shutil.copytree(folder, copy := tmp_path / "copy")
    folder.rename(moved := tmp_path / "moved")
    (identity,) = archive.glob("identity-*")
    assert f"empty the file {identity}" in refused(copy)
    identity.write_bytes(b"")
    with up(copy, *SMALL) as (farm, _):
        farm.check(scan)
    assert f"is a copy of {copy}" in refused(moved)


def test_nodes_that_are_started_by_hand_on_a_copy_leave_the_archive_of_the_original_alone(tmp_path):
    folder, copy, archive = tmp_path / "farm", tmp_path / "copy", tmp_path / "archive"
    with up(folder, *SMALL, "--archive-dir", archive) as (farm, _):
        farm.begin_archive(archive)
        farm.run(scan := random_scan())
        archived(farm, scan)
        described = farm.file.read_text()
    shutil.copytree(folder, copy)
    (copy / "cluster.json").write_text(described)
    for file in (copy / "cluster.json", *copy.rglob("*.toml")):
        file.write_text(file.read_text().replace(str(folder), str(copy)))
    files = sorted(archive.rglob("*"))

    with Ports() as ports, contextlib.closing(Farm(copy / "cluster.json")) as farm:
        for node in load_config(copy / "config.toml").nodes:  # Or another test's cluster could take one first.
            ports.claim(node.port)
        for name in farm.nodes:
            farm.restart(name)
        assert f"is a copy of {folder}" in eventually(lambda: farm.status(scan)["unreachable"])["note"]
        farm.ask("DELETE", scan_path(scan.name))
        eventually(lambda: farm.cluster()["audits_pending"])
        eventually(lambda: farm.total("healthy"))  # The worker may be the last to start.
        farm.run(random_scan())  # Its audits come after the deletion's.
    assert sorted(archive.rglob("*")) == files
    with up(folder, *SMALL) as (farm, _):
        farm.check(scan)


def test_a_new_archive_gets_the_identity_that_the_ledger_has_from_an_earlier_secret(tmp_path):
    with up(folder := tmp_path / "farm", *SMALL, "--archive-dir", tmp_path / "old") as (farm, _):
        farm.begin_archive(tmp_path / "old")
        farm.run(scan := random_scan())
        archived(farm, scan)
        assert farm.ask("DELETE", scan_path(scan.name)).ok
    file = folder / "config.toml"
    file.write_text(re.sub('secret = ".*"', f'secret = "{"5" * 64}"', file.read_text()))
    leave_archived(folder, tmp_path / "new")
