"""Asking the stores what a ledger may have lost. One that does not answer never counts as having nothing."""

from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import unavailable

T = TypeVar("T")


async def ask_all(term: Term, ask: Callable[[str], Coroutine[Any, Any, T]]) -> dict[str, T]:
    """Raises a 503 unless every store of the tier answers, or is draining."""
    fleet = term.farm.fleet
    answers, _ = await Broadcast(fleet).ask("help to rebuild the ledger", ask)
    if silent := {*fleet.members.in_zone("tier")} - answers.keys() - term.farm.catalog.surely_draining:
        raise unavailable(f"There is no answer from {min(silent)}. Start it, or drain it if it is gone for good.")
    return answers
