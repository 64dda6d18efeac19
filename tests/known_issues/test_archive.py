"""The first claim on an archive cannot be proved."""

import contextlib
import shutil

from slicefarm.ledger.archive_owner import claim_archive
from slicefarm.ledger.places import places_of
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.config import LedgerNode
from slicefarm.model.errors import Problem
from tests.known_issues.expecting import open_bug, the_bug
from tests.known_issues.running import HERE
from tests.system.farm import Farm, scan_path
from tests.system.scans import random_scan
from tests.system.test_retention import archive, blobs_on
from tests.upgrade.test_released_data import reopened
from tests.waiting import eventually


@open_bug
def test_no_scan_moves_to_a_mount_point_that_was_bare_at_the_first_start(start_farm, tmp_path):
    (mount_point := tmp_path / "archive").mkdir()
    farm = start_farm(archive_dir=mount_point)
    farm.run(scan := random_scan())
    archive(farm, scan)
    with contextlib.suppress(AssertionError):
        eventually(lambda: not blobs_on(farm))
    mount_point.rename(tmp_path / "hidden beneath the mount")
    mount_point.mkdir()
    frames = [blob for blob in blobs_on(farm) if blob.name.startswith("projections.")]
    with the_bug():
        assert frames or list(mount_point.rglob("projections.*"))


@open_bug
def test_a_copy_that_is_upgraded_first_erases_nothing_in_the_originals_archive(tmp_path):
    for home in (original := tmp_path / "original", copy := tmp_path / "copy"):
        shutil.unpack_archive(HERE.parent / "upgrade/kinds-0.5.0.zip", home)
    shutil.rmtree(copy / "archive")
    with reopened(tmp_path / "other"):  # It lends a configuration, which names the original's archive.
        config = (tmp_path / "other/config.toml").read_text()
    config = config.replace(str(tmp_path / "other/archive"), str(original / "archive"))
    (copy / "config.toml").write_text(config.replace(str(tmp_path / "other"), str(copy)))
    frames = list((original / "archive").rglob("projections.*"))
    assert frames
    plan = LocalPlan(workers=1, worker_cores=1, stores=2, archive_dir=original / "archive")
    with local_cluster(copy, plan) as file, contextlib.closing(Farm(file)) as farm:
        for status in farm.get("/v1/scans").json()["scans"]:
            farm.ask("DELETE", scan_path(status["name"]))
        with contextlib.suppress(AssertionError):
            eventually(lambda: not all(frame.exists() for frame in frames))
    with the_bug():
        assert all(frame.exists() for frame in frames)


@open_bug
def test_a_clone_with_the_same_host_name_and_path_does_not_pass_for_the_archives_owner(tmp_path):
    def claim():
        places = places_of(LedgerNode(name="ledger", port=1, data_dir=str(ledger)))
        claim_archive(identity, identity.parent, places)

    ledger, identity = tmp_path / "ledger", tmp_path / "archive" / "identity-0"
    for folder in (ledger, identity.parent):
        folder.mkdir()
    identity.touch()
    claim()
    shutil.copytree(ledger.rename(tmp_path / "on the first machine"), ledger)
    refused = True
    with contextlib.suppress(Problem):
        claim()
        refused = False
    with the_bug():
        assert refused
