"""Limits that the operating system sets on a process."""

import resource


def raise_open_file_limit() -> None:
    """The usual soft limit of 1,024 is less than the connections of a busy node."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
