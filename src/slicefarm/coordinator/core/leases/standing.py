"""Standing leases: the workers that the scheduler chose for one volume of a series get the same rows of later ones.

Such a *team* takes a volume as soon as it is opened, with no round of scheduling. A volume that no team has room for
goes to the scheduler, whose choice becomes one more team. So a series gets as many teams as its rate needs. Losing a
worker or backing one up is left to the scheduler, as for any scan.
"""

from collections.abc import Iterable, Mapping
from weakref import WeakKeyDictionary

from slicefarm.coordinator.core.costs import task_bytes
from slicefarm.coordinator.core.fleet import Fleet, Worker
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.messages.work import Task

Team = dict[Worker, list[range]]

_FEW_VOLUMES, _MOST_VOLUMES = 3, 24
"""That a team has at a time. The first holds while some worker is in none."""


class Standing:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._teams: WeakKeyDictionary[Scan, dict[frozenset[Worker], Team]] = WeakKeyDictionary()

    def scheduled(self, volume: Volume, tasks: Iterable[tuple[Worker, Task]]) -> None:
        """They are a team if they have all its rows."""
        team = Team()
        for worker, task in tasks:
            team.setdefault(worker, []).append(task.rows)
        rows = sorted(row for shares in team.values() for share in shares for row in share)
        if rows == list(range(volume.settings.slices)):
            self._teams.setdefault(volume.series, {})[frozenset(team)] = team

    def tasks_for(self, volume: Volume, scans: Mapping[str, Scan]) -> list[tuple[Worker, Task]]:
        """Those of the least busy team, or none."""
        sound = {worker for worker in self._fleet.workers_in_use() if not worker.late}
        teams = {members: team for members, team in self._teams.get(volume.series, {}).items() if members <= sound}
        self._teams[volume.series] = teams
        if not teams or volume.publications:
            return []
        team = min(teams.values(), key=_volumes_held)
        volume_s = next(iter(team)).report.speed.whole_scan_s(volume.settings) / len(team)
        most = _FEW_VOLUMES if sound.difference(*teams) else _MOST_VOLUMES
        if _volumes_held(team) >= min(most, HEARTBEAT_S / (volume_s or HEARTBEAT_S / most)):
            return []
        for worker, shares in team.items():
            held = [(scans[task.scan_id], lease) for task, lease in worker.leases.items()]
            others = [(scan, lease) for scan, lease in held if scan.header.order != volume.header.order]
            own_bytes = task_bytes(volume, max(map(len, shares))) * (len(held) - len(others) + len(shares))
            needed_bytes = own_bytes + sum(task_bytes(scan, len(lease.rows)) for scan, lease in others)
            is_busy = any(scan.header.order < volume.header.order and lease.is_behind(scan) for scan, lease in others)
            if is_busy or needed_bytes > worker.report.memory_bytes:
                return []
        return [(worker, Task(volume.id, rows.start, rows.stop)) for worker, shares in team.items() for rows in shares]


def _volumes_held(team: Team) -> float:
    return max(len(worker.leases) / len(shares) for worker, shares in team.items())
