"""What the state machine leaves for its shell: notes to log, and topics to wake waiters on."""

import contextlib
import logging
import traceback
from collections.abc import Iterator
from dataclasses import dataclass

from slicefarm.model.errors import Problem

Topic = str | tuple[str, int]
"""A worker's boot, a scan's id, or a scan's id and a row."""


@dataclass(frozen=True)
class Note:
    level: int
    event: str
    text: str
    fields: dict[str, object]


class Notes(list[Note]):
    errors = 0
    """How many times `surviving` has had to."""

    def add(self, event: str, text: str, level: int = logging.INFO, **fields: object) -> None:
        self.append(Note(level, event, text, fields))

    @contextlib.contextmanager
    def surviving(self, activity: str) -> Iterator[None]:
        """For code that only steers work. A bug there would end this leader, and then each of the next."""
        try:
            yield
        except Exception as error:
            if isinstance(error, Problem) and error.status in (429, 503):  # Admission has refused a scan.
                raise
            self.errors += 1
            if self.errors.bit_count() == 1:  # It may recur at every tick.
                text = f"ALARM: {activity} failed, so scans are served first come, first served. Please report this."
                self.add("scheduling_failed", text, logging.ERROR, traceback=traceback.format_exc())
