"""How the flats' exposure compares with the projections'. Only a scan's notes say so, and its re-runs keep those.

It adds a constant to every line integral. The ramp filter takes that out, but not once a curve has bent it.
"""

import re
from collections.abc import Iterable, Sequence

_SECONDS = r"([0-9]+(?:\.[0-9]+)?(?:e[-+][0-9]+)?) s"
_OF_BOTH = re.compile(rf"The flats have an exposure of {_SECONDS}, and the projections of {_SECONDS}\.")
_OF_PROJECTIONS = re.compile(rf"The projections have an exposure of {_SECONDS}\. ")


def exposure_note(flats_s: float, projections_s: float) -> str:
    return (
        f"The flats have an exposure of {flats_s:g} s, and the projections of {projections_s:g} s. Beam hardening and "
        "steps allow for that. It hardly changes any other slice."
    )


def lent_flats_note(projections_s: float) -> str:
    return (
        f"The projections have an exposure of {projections_s:g} s. Beam hardening and steps take the lent flats to "
        "have it too, unless their scan notes another."
    )


def exposure_share(notes: Iterable[str]) -> float:
    """Of the flats' exposure, that the projections had."""
    flats_s, projections_s = _times_s(notes)
    return projections_s / flats_s if flats_s and 1e-6 < projections_s / flats_s < 1e6 else 1


def with_other_flats(notes: Sequence[str], flats_s: float, else_s: float = 0) -> tuple[str, ...]:
    """A scan's notes once those replace its own. `else_s` is the projections' if they say none, and 0 is unknown."""
    alone = (float(found[1]) for found in map(_OF_PROJECTIONS.match, notes) if found)
    projections_s = _times_s(notes)[1] or next(alone, else_s)
    others = (note for note in notes if not (_OF_BOTH.match(note) or (flats_s and _OF_PROJECTIONS.match(note))))
    return (*[exposure_note(flats_s, projections_s)] * (0 != flats_s != projections_s != 0), *others)


def with_lent_flats(notes: Sequence[str], theirs: Iterable[str]) -> tuple[str, ...]:
    """Projections of an unknown exposure are taken to be like the lender's. The note then says so much."""
    return with_other_flats(notes, *_times_s(theirs))


def _times_s(notes: Iterable[str]) -> tuple[float, float]:
    """Of the flats and of the projections, or zeros."""
    return next(((float(found[1]), float(found[2])) for found in map(_OF_BOTH.match, notes) if found), (0, 0))
