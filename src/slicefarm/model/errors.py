"""Errors that a user or another node is told about. They cross HTTP as RFC 9457 problem documents."""

from typing import Any


class Problem(Exception):
    """A refusal with an HTTP status, a stable `code` for programs and a `detail` for people."""

    flowed_s = 0.0
    """For how long a body had been crossing the network before the request failed."""

    def __init__(self, status: int, code: str, detail: str, extra: dict[str, Any] | None = None) -> None:
        super().__init__(status, code, detail, extra)
        self.status, self.code, self.detail, self.extra = status, code, detail, extra or {}

    def __str__(self) -> str:
        return self.detail


def invalid(detail: str) -> Problem:
    """The input is wrong or beyond a limit. Sending it again will not help."""
    return Problem(422, "invalid", detail)


def unavailable(detail: str) -> Problem:
    """Try again, here or elsewhere. Says nothing about the data: a write may or may not have landed."""
    return Problem(503, "unavailable", detail)


def unknown_scan(name: str) -> Problem:
    return Problem(404, "unknown_scan", f"No scan named {name!r} was accepted.")


def deleted_scan(name: str) -> Problem:
    return Problem(410, "deleted", f"Scan {name!r} was deleted, and its name cannot be used again.")


def deleted_original(name: str) -> Problem:
    return Problem(410, "deleted", f"This re-run's frames were those of {name!r}, which was deleted.")
