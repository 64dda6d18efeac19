"""What groups have used, and which of their scans are about to expire."""

import datetime

import msgspec

USAGE_PREFIX, COUNTED_KEY, SERVICE_KEY = "usage/", "counted", "service"
FIRST_EPOCH_KEY = "first-epoch"
"""The epoch in which the cluster came to version 8, unless that was under release 0.11.0."""
MAX_LISTED_AS_EXPIRING = 10_000


class Used(msgspec.Struct):
    scans: int = 0
    """Those that were accepted, without re-runs."""
    reruns: int = 0
    written_bytes: int = 0
    """One copy of the frames and slices of those that ended, as they count against the group's share."""
    compute_s: float = 0
    """The workers' time, as in their own `compute_s`."""

    def add(self, other: "Used") -> None:
        for name in Used.__struct_fields__:
            setattr(self, name, getattr(self, name) + getattr(other, name))


class GroupUsage(Used):
    stored_bytes: int = 0
    """What it has on the stores now."""


class UsageByGroup(msgspec.Struct, frozen=True):
    """The answer to `GET /v1/usage`."""

    groups: dict[str, GroupUsage]


class Expiring(msgspec.Struct, frozen=True):
    """The answer to `GET /v1/expiring`."""

    after_s: float
    scans: list[str]
    """The oldest first, and at most 10,000."""
    count: int
    stored_bytes: int
    """These two are of all of them."""


def day_of(unix_s: float) -> datetime.date:
    return datetime.datetime.fromtimestamp(unix_s, datetime.UTC).date()


def day_prefix(day: datetime.date) -> str:
    return f"{USAGE_PREFIX}{day.isoformat()}/"
