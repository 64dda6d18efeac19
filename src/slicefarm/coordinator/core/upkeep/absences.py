"""Judges which of the frames and slices that an audit did not find are lost, and which only out of reach."""

from collections.abc import Container
from typing import NamedTuple

from slicefarm.coordinator.core.upkeep.repair import Repairs
from slicefarm.model.records import MANIFEST_SLOT


class Absences(NamedTuple):
    """As in `Repairs`, but without the manifest, which can be written anew."""

    lost: list[str]
    unreachable: list[str]
    unfound: list[str]

    @classmethod
    def in_plan(cls, plan: Repairs, was_lost: bool) -> "Absences":
        found = cls(
            *([it for it in some if it != MANIFEST_SLOT] for some in (plan.lost, plan.unreachable, plan.unfound))
        )
        if was_lost:  # A store that has gone silent since brings nothing back.
            return cls(found.missing, list({*found.unreachable} - {*found.unfound}), [])
        return found

    @property
    def missing(self) -> list[str]:
        """Their holders lack them, so they are looked for in the archive, or recomputed."""
        return self.lost + self.unfound

    def with_some_archived(self, slots: Container[str]) -> "Absences":
        """The ledger does not know that yet, so they are only out of reach."""
        lost, archived = ([it for it in self.lost if (it in slots) == wanted] for wanted in (False, True))
        return Absences(lost, self.unreachable + archived, [it for it in self.unfound if it not in slots])

    def with_archive_unread(self) -> "Absences":
        """It may have them. Slices alone can be recomputed without waiting for it."""
        if all(slot.startswith("slices/") for slot in self.lost):
            return self
        return Absences([], self.unreachable + self.lost, self.unfound)
