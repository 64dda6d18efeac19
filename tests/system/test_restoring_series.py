"""The manual's steps for a lost ledger, with a series in each state."""

import pytest

from tests.system.commands import succeeds
from tests.system.farm import problem_code, scan_path
from tests.system.test_rebuilding import lose_ledger, running, told_of
from tests.system.test_retention import archived
from tests.system.test_series import begin, finish, random_series, send, volume
from tests.waiting import eventually


@pytest.mark.parametrize("coordinators", [1, 2], ids=["sqlite", "etcd"])
@pytest.mark.parametrize("backup", [None, "early", "late"])
def test_running_archived_and_deleted_series_are_as_they_were(tmp_path, coordinators, backup):
    def end(series, first):
        farm.ingest = farm.declare(series).json()["ingest"]
        send(farm, series, range(first, 48))
        assert finish(farm, series, 48).ok
        eventually(lambda: farm.status(series)["state"] == "complete")

    kept, deleted, live = (random_series(48) for _ in range(3))
    with running(folder := tmp_path / "farm", coordinators) as farm:
        for series in kept, deleted:
            begin(farm, series)
            send(farm, series, range(20))
        succeeds("backup", "--config", folder / "config.toml", "--out", tmp_path / "early")
        for series in kept, deleted:
            end(series, 20)
        assert farm.ask("DELETE", scan_path(deleted.name)).ok
        archived(farm, kept)
        before = told_of(farm, names := [volume(kept, number).name for number in range(4)])
        begin(farm, live)
        send(farm, live, range(15))
        succeeds("backup", "--config", folder / "config.toml", "--out", tmp_path / "late")
        send(farm, live, range(15, 30))

    lose_ledger(folder, backup and tmp_path / backup)
    with running(folder, coordinators) as farm:
        succeeds("rebuild", "--cluster", farm.file)
        assert told_of(farm, names) == before and farm.status(kept)["archive"] == "done"
        assert problem_code(farm.ask("GET", scan_path(deleted.name)), 410) == "deleted"
        end(live, 30)
        for number in range(4):
            farm.check(volume(live, number))
