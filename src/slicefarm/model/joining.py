"""What senders, stores and the leader agree on, about a scan that a sender joins when it has frames already."""

from slicefarm.model.scan import ScanSettings

FIRST_HEADER = "Slicefarm-First-Frame"
"""The sender has added no frame of this kind, and adds none if this one is refused."""
_LEAST_HOLD_S, _MOST_HOLD_S, _HELD_INTERVALS = 1.0, 10.0, 3


def hold_s(settings: ScanSettings) -> float:
    """Within this time, a second acquisition would go on from the scan's last gap to one of its saved frames."""
    return min(max(_LEAST_HOLD_S, _HELD_INTERVALS / settings.fps), _MOST_HOLD_S)
