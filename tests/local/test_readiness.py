"""What `ready` waits for."""

import msgspec
import pytest

from slicefarm.local import readiness
from slicefarm.model.api import ClusterStatus
from slicefarm.model.health import Alarm, Health, RoleHealth
from tests.coordinator.stage import config


@pytest.mark.parametrize("is_listed", [True, False])
def test_it_waits_only_for_standbys_that_its_own_file_lists(monkeypatch, is_listed):
    own = config()
    name = own.coordinators[0].name if is_listed else "being-added"
    alarm = Alarm("standby_down", "warning", f"The leader lacks {name}.", "")
    health = Health(alarms=[alarm], roles=[RoleHealth("coordinator", 1, 2, 0, [name])])
    status = ClusterStatus("leader", True, [], [], 0, 0, {}, health=health)
    monkeypatch.setattr(readiness, "_listens", lambda _: True)
    monkeypatch.setattr(readiness, "_ask", lambda *_: msgspec.json.encode(status))
    assert (name in readiness._lacking(own, None, [], repaired=True)) == is_listed
