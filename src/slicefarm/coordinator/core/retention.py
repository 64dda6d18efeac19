"""The settings by which a leader removes data. It goes by the most cautious that any coordinator has.

The ledger has what each last said, so they hold while that one is down, and do not change with the leader.
"""

from collections.abc import Iterable, Mapping
from typing import Self

import msgspec

from slicefarm.coordinator.core.writes import Write
from slicefarm.model.config import ClusterConfig
from slicefarm.model.records import RETENTION_KEY


class Retention(msgspec.Struct, frozen=True):
    delete_after_s: float | None = None
    archive_after_s: float | None = None
    ended_copies: int | None = None

    @classmethod
    def of(cls, config: ClusterConfig) -> Self:
        return cls(config.delete_after_s, config.archive_after_s, config.ended_copies)


class Agreement:
    def __init__(self, values: Mapping[str, bytes]) -> None:
        stored = values.get(RETENTION_KEY)
        self._said = msgspec.msgpack.decode(stored, type=dict[str, Retention]) if stored else {}
        self.in_force, self.disputed = Retention(), list[str]()
        """And the names of the settings on which the coordinators differ."""

    def hear(self, own: Retention, heard: Mapping[str, Retention | None], coordinators: Iterable[str]) -> list[Write]:
        """`heard` has the leader too, once it has called the roll. A coordinator of an earlier release says None."""
        names, latest = set(coordinators), {**self._said, **heard}
        said = {name: it for name in sorted(names) if (it := latest.get(name))} if len(names) > 1 else {}
        known, is_whole = [own, *said.values()], len(names) == 1 or said.keys() == names
        self.in_force = Retention(
            _longest([it.delete_after_s for it in known]) if is_whole else None,
            _longest([it.archive_after_s for it in known]),
            max((it.ended_copies for it in known), key=(2, None, 3).index),
        )
        self.disputed = [key for key in Retention.__struct_fields__ if len({getattr(it, key) for it in known}) > 1]
        before, self._said = self._said, said
        return [Write({RETENTION_KEY: msgspec.msgpack.encode(said)})] * (said != before)


def _longest(times_s: list[float | None]) -> float | None:
    """None stands for never."""
    return None if None in times_s else max(filter(None, times_s))
