"""What the state machine leaves for its shell: notes to log, and topics to wake waiters on."""

import logging
from dataclasses import dataclass

Topic = str | tuple[str, int]
"""A worker's boot, a scan's id, or a scan's id and a row."""


@dataclass(frozen=True)
class Note:
    level: int
    event: str
    text: str
    fields: dict[str, object]


class Notes(list[Note]):
    def add(self, event: str, text: str, level: int = logging.INFO, **fields: object) -> None:
        self.append(Note(level, event, text, fields))
