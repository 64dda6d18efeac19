"""What the operator must still hear of after a takeover: which workers there should be, and what went wrong lately.

Each is one ledger value of bounded size, which is written at most once a second. So the first change after a quiet
second is as durable as any other, and in a storm a takeover forgets at most the last second.
"""

import math
import zlib
from collections import Counter
from collections.abc import Callable, Container, Iterable, Mapping
from typing import Any, Literal, TypeVar

import msgspec

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.writes import Write
from slicefarm.model.records import EPHEMERAL_KEY, INCIDENTS_KEY, ROSTER_KEY
from slicefarm.model.scan import group_of

T = TypeVar("T")
Kind = Literal["refused", "missed_deadline", "scan_failed", "wrong_result", "scheduling_errors"]

KEPT_S = 3600.0
_SAVE_EVERY_S = 1.0
_MOST_OF_A_KIND, _MOST_CHARACTERS, _MOST_WORKERS = 200, 600, 10_000


class Incident(msgspec.Struct, frozen=True, array_like=True):
    name: str
    at: float
    detail: str
    code: str
    waiting_may_help: bool | None = None
    retry_after_s: int | None = None
    measuring: bool = False
    """Waiting may help only because a resource is to be measured again."""

    @property
    def is_overload(self) -> bool:
        """A scan that not even an idle cluster could take says nothing about its load."""
        return self.code == "overloaded" and self.waiting_may_help is not False and not self.measuring


class Logbook:
    def __init__(self, catalog: Catalog, unix_s: Callable[[], float]) -> None:
        self._catalog, self._unix_s = catalog, unix_s
        self.workers = {
            name: key for key in (ROSTER_KEY, EPHEMERAL_KEY) for name in _unpacked(catalog.logbook.get(key), list[str])
        }
        """The names of all that have reported and were not retired, the newest last, with the keys that list them."""
        self._incidents = _unpacked(catalog.logbook.get(INCIDENTS_KEY), dict[Kind, dict[str, Incident]])
        """By name, the latest last."""
        self._unsaved: set[str] = set()
        self._saved_s: dict[str, float] = {}

    @property
    def is_in_a_burst(self) -> bool:
        return INCIDENTS_KEY in self._unsaved

    def time_passed(self) -> None:
        self._save()

    def recent(self, kind: Kind) -> list[Incident]:
        """The latest first. A time in the future is another coordinator's, whose clock is wrong."""
        kept = reversed(self._incidents.get(kind, {}).values())
        return [incident for incident in kept if abs(self._unix_s() - incident.at) < KEPT_S]

    def add(self, kind: Kind, name: str, detail: str = "", code: str = "", extra: Mapping[str, Any] = {}) -> None:
        """When there are too many, the group with the most gives way, so that its storm hides nobody else's.

        A refusal for overload gives way to no other kind.
        """
        kept, name = self._incidents.setdefault(kind, {}), _storable(name)
        advice = extra.get("waiting_may_help"), extra.get("retry_after_s"), extra.get("measuring", False)
        new = Incident(name, self._unix_s(), _storable(detail), code, *advice)
        if (old := kept.get(name)) and old.is_overload and not new.is_overload and new.at - old.at < KEPT_S:
            return
        kept.pop(name, None)
        kept[name] = new
        if len(kept) > _MOST_OF_A_KIND:
            if new.at - (gone := next(iter(kept.values()))).at < KEPT_S:
                loudest = Counter(groups := list(map(group_of, kept))).most_common(1)[0][0]
                its_own = (each for each, group in zip(kept.values(), groups, strict=True) if group == loudest)
                gone = min(its_own, key=lambda each: each.is_overload)
            del kept[gone.name]
        self._save(INCIDENTS_KEY)

    def set_aside(self, name: str, boot: str) -> None:
        """This is saved at once, so that no later leader trusts that process."""
        self._saved_s.pop(INCIDENTS_KEY, None)
        self.add("wrong_result", name, code=boot)

    def is_set_aside(self, boot: str) -> bool:
        return any(incident.code == boot for incident in self._incidents.get("wrong_result", {}).values())

    def scan_accepted(self, name: str) -> None:
        if self._incidents.get("refused", {}).pop(name, None):
            self._save(INCIDENTS_KEY)

    def worker_reported(self, name: str, is_ephemeral: bool = False) -> None:
        if (earlier := self.workers.get(name)) != (key := EPHEMERAL_KEY if is_ephemeral else ROSTER_KEY):
            self.workers[name] = key
            if len(self.workers) > _MOST_WORKERS:
                del self.workers[next(iter(self.workers))]
            self._save(key, earlier or key)

    def is_ephemeral(self, name: str) -> bool:
        return self.workers.get(name) == EPHEMERAL_KEY

    def forget_ephemeral(self, running: Container[str]) -> None:
        """They are listed only so that a new leader knows whose reports to wait for."""
        for name in [name for name, key in self.workers.items() if key == EPHEMERAL_KEY and name not in running]:
            self._save(self.workers.pop(name))

    def retire(self, names: Iterable[str]) -> None:
        """This is saved at once, since the operator is told that it is done."""
        keys = {self.workers.pop(name, ROSTER_KEY) for name in names}
        self._saved_s = {key: at_s for key, at_s in self._saved_s.items() if key not in keys}
        self._save(*sorted(keys))

    def _save(self, *changed: str) -> None:
        self._unsaved.update(changed)
        now_s = self._unix_s()
        for key in [key for key in self._unsaved if now_s - self._saved_s.get(key, -math.inf) >= _SAVE_EVERY_S]:
            names = [name for name, listed_in in self.workers.items() if listed_in == key]
            value = self._incidents if key == INCIDENTS_KEY else names
            self._catalog.writes.append(Write({key: zlib.compress(msgspec.msgpack.encode(value), 1)}))
            self._unsaved.remove(key)
            self._saved_s[key] = now_s


def _unpacked(value: bytes | None, kind: type[T]) -> T:
    return msgspec.msgpack.decode(zlib.decompress(value), type=kind) if value else kind()


def _storable(text: str) -> str:
    """A refused name may be of any length, and need not be valid Unicode."""
    return text[:_MOST_CHARACTERS].encode(errors="replace").decode()
