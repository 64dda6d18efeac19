"""A node's log, on standard error: text for a person at a terminal, and otherwise one JSON object a line."""

import logging
import re
import sys
from datetime import UTC, datetime
from typing import Any

from pythonjsonlogger.json import JsonFormatter

from slicefarm.cli.reports import printable

_TEXT = "%(asctime)s %(levelname)s %(name)s: %(message)s"
_SIGNATURE = "[0-9a-f]{33,}"
"""Every key, token and signed link ends in 64 such digits, which may be quoted in part. Digests and ids are shorter."""


class _Text(logging.Formatter):
    """A message may quote a user's text, such as a step's value."""

    def format(self, record: logging.LogRecord) -> str:
        return "\n".join(map(printable, super().format(record).split("\n")))


class _JsonLines(JsonFormatter):
    def __init__(self, node: str, role: str) -> None:
        super().__init__()
        self._origin = {"node": node, "role": role}

    def add_fields(self, log_data: dict[str, Any], record: logging.LogRecord, message_dict: dict[str, Any]) -> None:
        time = datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds")
        event = record.name.removeprefix("slicefarm.")  # Unless the record has its own.
        log_data.update(time=time, level=record.levelname.lower(), **self._origin, event=event)
        super().add_fields(log_data, record, message_dict)


class _Discreet(logging.Formatter):
    """A caller can put a token wherever a message quotes a request."""

    def __init__(self, inner: logging.Formatter, secrets: tuple[str, ...]) -> None:
        self._inner = inner
        self._hidden = re.compile("|".join([*map(re.escape, filter(None, secrets)), _SIGNATURE]), re.IGNORECASE)

    def format(self, record: logging.LogRecord) -> str:
        return self._hidden.sub("[hidden]", self._inner.format(record))


def log_as_text() -> None:
    (handler := logging.StreamHandler()).setFormatter(_Text(_TEXT))
    logging.basicConfig(level=logging.INFO, handlers=[handler])


def log_as_node(name: str, role: str, *secrets: str) -> None:
    handler = logging.StreamHandler()
    formatter = _Text(_TEXT) if sys.stderr.isatty() else _JsonLines(name, role)
    handler.setFormatter(_Discreet(formatter, secrets))
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.captureWarnings(True)
