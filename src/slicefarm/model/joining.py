"""What senders, stores and the leader agree on, about a scan that a sender joins."""

from slicefarm.model.scan import ScanSettings

MIXES_HEADER = "Slicefarm-Mixes"
"""1 if a conflict would show that this sender has added to another acquisition's scan, and 0 if it would not.

A sender that opens a scan with 0 knows that the scan's other senders have the same acquisition."""
MIXED = (
    "It may hold two acquisitions: after a sender had joined it, other pixels came for its earlier projections. "
    "Send each acquisition under a name of its own. If the saved frames are all of one, re-run it."
)
MAY_BE_MIXED = "Its frames may be of two acquisitions, since a sender with other pixels joined the original scan."
"""The note of whatever is made from the frames of such a scan."""
REFUSED_RUN = 10
"""A sender may retake a frame of its own. Other pixels for so many in a row are another acquisition's."""
NOTED_REFUSALS = 16
"""The ledger has so many places for each scan's."""
_LEAST_HOLD_S, _MOST_HOLD_S, _HELD_INTERVALS = 1.0, 10.0, 3


def hold_s(settings: ScanSettings) -> float:
    """Within this time, a second acquisition would go on from the scan's last gap to one of its saved frames."""
    return min(max(_LEAST_HOLD_S, _HELD_INTERVALS / settings.fps), _MOST_HOLD_S, settings.deadline_s / 4)
