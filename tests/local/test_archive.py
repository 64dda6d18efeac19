"""Which archive folders `up` shares with another cluster."""

import pytest

from slicefarm.archive.folder import FolderArchive
from slicefarm.archive.identity import Identity
from slicefarm.blobs.protocol import archive_identity
from slicefarm.ledger.places import LedgerPlaces, Places
from slicefarm.local.archive import refuse_to_share
from slicefarm.local.folder import Folder
from slicefarm.local.layout import lay_out
from slicefarm.local.plan import LocalPlan
from slicefarm.local.ports import Ports
from slicefarm.model.errors import Problem


def test_a_folder_that_has_run_shares_an_archive_only_once_its_identity_file_is_made(tmp_path):
    archive, home, copy = folders = [tmp_path / name for name in ("archive", "home", "copy")]
    for folder in folders:
        folder.mkdir()
    (identity := archive / "identity-other").touch()
    Identity(FolderArchive(archive), identity.name).claim(Places({"elsewhere"}))
    Folder(home).config_file.touch()
    with Ports() as ports:
        previous = lay_out(home, LocalPlan(), None, ports)
        same, copied = (lay_out(each, LocalPlan(archive_dir=archive), None, ports) for each in (home, copy))
    for config, before in ((copied, previous), (same, same), (same, previous)):  # The last may be a restarted copy.
        with pytest.raises(Problem, match="belongs to elsewhere"):
            refuse_to_share(config, before)
    (archive / archive_identity(same.secret)).touch()
    refuse_to_share(same, previous)


def test_an_archive_inside_the_folder_moves_with_it_although_the_secret_has_changed(tmp_path):
    (archive := (moved := tmp_path / "moved") / "archive").mkdir(parents=True)
    (identity := archive / "identity-of-the-first-secret").touch()
    Identity(FolderArchive(tmp_path / "home/archive", archive), identity.name).claim(Places({"on the old disk"}))
    with Ports() as ports:
        previous, config = (
            lay_out(each, LocalPlan(archive_dir=each / "archive"), None, ports) for each in (tmp_path / "home", moved)
        )
    refuse_to_share(config, previous)
    Identity(FolderArchive(archive), identity.name).claim(LedgerPlaces(config.ledgers).current())
