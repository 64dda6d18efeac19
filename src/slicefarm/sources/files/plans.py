"""What an unfinished file says about the scan that it will hold, and whether the finished one kept to that."""

from collections.abc import Mapping

import numpy as np
from msgspec import UNSET

from slicefarm.model.exposures import exposure_share
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import assumed_center
from slicefarm.sources.files.angle_steps import TURN_RAD, while_moving
from slicefarm.sources.files.assembly import SOURCE_FILE
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.contents import AngleList, Contents

_SAME_DEG = 1e-4
"""A planned angle changes by less when it is saved as a float32."""
NEARLY_HALF_A_TURN_DEG = 160
NO_MATTER = {"angles_deg", "notes", "metadata", "fps", "deadline_s", "flats_last"}
"""Settings that may differ between like scans. The angles and the stage's place may do so only by rounding."""
SPELLED_FREELY = {"ring_strength": 1, "paganin": 0, "closing_flats": 0}
"""Each with the value that is the same as none."""
_SAME_UM = 1
_BLANKS = {"skip_flats", "skip_projections", "blank_projections"}
"""The cluster finds frames of zeros for itself."""


def planned_projections(contents: Contents, given: AngleList | None, there: int, choices: Choices) -> int | None:
    """A list may grow with the frames. It is taken for the plan if it covers a scan, and is ahead of those `there`."""
    if choices.picks_references:
        return None
    if not given and (rotation := contents.rotation()) and rotation.count:
        return rotation.count
    if (angles := given or contents.angles()) is None or not np.isfinite(values := angles.values).all():
        return None
    if (labels := contents.labels()) is not None and not labels.all() and len(labels) == len(values):
        values = values[labels]
    span = float(np.ptp(values)) if len(values) else 0
    is_in_radians = (choices.angle_units or angles.units).lower().startswith("rad")
    covers = span * (360 / TURN_RAD if is_in_radians else 1) > NEARLY_HALF_A_TURN_DEG
    return count if covers and (count := len(while_moving(values))) > there + 1 else None


def unlike(planned: ScanSettings, found: ScanSettings, jitters: Mapping[str, float]) -> dict[str, str]:
    """All that differs, in words, by the setting's name or as `metadata.KEY`."""
    words = dict[str, str]()
    if planned.angles != found.angles:
        words["angles_deg"] = f"{found.angles} projections in place of {planned.angles}"
    elif planned.is_series == found.is_series:
        off_deg = np.abs(np.subtract(planned.angles_deg, found.angles_deg)).max(initial=0)
        if off_deg > _SAME_DEG:
            words["angles_deg"] = f"angles that differ by up to {off_deg:.3g} degrees"
    apart = NO_MATTER | _BLANKS | ({"tolerance"} if found.tolerance is UNSET else set())  # It takes the scan's.
    if found.center is None:  # The cluster may have found it.
        is_assumed = planned.center_guess == assumed_center(found)
        apart |= {"center", "center_guess"} if is_assumed else {"center"}
    for name in planned.__struct_fields__:
        was, has = _in_effect(planned, name), _in_effect(found, name)
        if name not in apart and was != has:
            words[name] = f"other {name}" if name == "shifts_px" else f"{name} {has} in place of {was}"
    is_bent = (found.beam_hardening or found.steps) and planned.flats and found.flats  # Lent flats have not come yet.
    if is_bent and exposure_share(planned.notes) != exposure_share(found.notes):
        words["notes"] = "another exposure of the flats"
    then, now = planned.metadata or {}, found.metadata or {}
    for key in sorted((then.keys() | now.keys()) - {SOURCE_FILE}) if then else ():  # 0.8.0 recorded none.
        if not _is_same(key, then.get(key), now.get(key), found.pixel_size_um or 0, jitters.get(key, 0)):
            words[f"metadata.{key}"] = f"{key} {now.get(key)!r} in place of {then.get(key)!r}"
    return words


def _in_effect(settings: ScanSettings, name: str) -> object:
    """None for each way to say what holds if nothing is said. The order of a list of frames means nothing."""
    value, middle = getattr(settings, name), (settings.columns - 1) / 2
    usual = SPELLED_FREELY | ({"center_guess": middle} if settings.center is None else {})
    if value is UNSET or value == usual.get(name):
        return None
    return tuple(sorted(value)) if name.startswith(("skip_", "pick_")) else value


def _is_same(key: str, one: object, other: object, pixel_um: float, jitter: float) -> bool:
    """A stage's place is the median of its readings so far, and an encoder jitters."""
    if key.startswith("stage_") and isinstance(one, float) and isinstance(other, float):
        return abs(one - other) <= max(_SAME_UM / 1000, pixel_um / 2000, jitter)
    return one == other
