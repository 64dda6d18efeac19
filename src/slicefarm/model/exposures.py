"""How the flats' exposure compares with the projections'. Only a scan's notes say so, and its re-runs keep those.

It adds a constant to every line integral. The ramp filter takes that out, but not once a curve has bent it.
"""

import re
from collections.abc import Iterable

OTHER_EXPOSURE = "The flats have an exposure of "
_SECONDS = r"([0-9]+(?:\.[0-9]+)?(?:e[-+][0-9]+)?) s"
_NOTE = re.compile(rf"{OTHER_EXPOSURE}{_SECONDS}, and the projections of {_SECONDS}\.")


def exposure_note(flats_s: float, projections_s: float) -> str:
    return (
        f"{OTHER_EXPOSURE}{flats_s:g} s, and the projections of {projections_s:g} s. Beam hardening and steps allow "
        "for that. It hardly changes any other slice."
    )


def exposure_share(notes: Iterable[str]) -> float:
    """Of the flats' exposure, that the projections had."""
    for found in filter(None, map(_NOTE.match, notes)):
        if (flats_s := float(found[1])) and 1e-6 < (share := float(found[2]) / flats_s) < 1e6:
            return share
    return 1
