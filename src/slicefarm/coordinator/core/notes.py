"""What the state machine wants logged."""

import logging
from dataclasses import dataclass


@dataclass(frozen=True)
class Note:
    level: int
    event: str
    text: str
    fields: dict[str, object]


class Notes(list[Note]):
    def add(self, event: str, text: str, level: int = logging.INFO, **fields: object) -> None:
        self.append(Note(level, event, text, fields))
