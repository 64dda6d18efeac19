"""The client's names for net/tasks.py."""

from slicefarm.net.tasks import all_of, together

__all__ = ["all_of", "together"]
