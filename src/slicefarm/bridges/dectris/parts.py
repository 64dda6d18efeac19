"""Cutting one series into parts of one kind, and giving its projections their angles. Pure."""

import bisect
import math
from collections import defaultdict
from collections.abc import Mapping, Sequence

from slicefarm.bridges.assembly import Geometry
from slicefarm.bridges.dectris.memory import SeriesOptions
from slicefarm.bridges.dectris.messages import Axis, Image, Marker, Start
from slicefarm.model.scan import FrameKind

Cut = Sequence[tuple[FrameKind | None, Sequence[int]]]
"""Each part's kind and image ids."""


def looks_like_references(start: Start, given: SeriesOptions) -> bool:
    """The goniometer's settings often stay as they were while flats are taken, so a length that was given wins."""
    if given.order and start.number_of_images in given.counts.values():
        return True
    return given.step_deg is None and not any(axis.increment for axis in start.goniometer.values())


def cut_at_once(start: Start, first: Image, given: SeriesOptions, has_flats: bool) -> Cut | None:
    """From the first image that came. None if only the markers of all the images can tell."""
    total = start.number_of_images
    kind = start.marker or (None if looks_like_references(start, given) else "projections")
    if kind == "invalid" or (first.marker == "invalid" and kind == "projections"):
        return None
    if first.marker in (None, start.marker) or first.marker == "invalid":
        return [(kind, range(total))]
    if first.marker == "projections":
        if has_flats and first.image_id == 0 and given.order and not given.after:
            return [("projections", range(total))]
    elif total == given.counts.get(first.marker):
        return [(first.marker, range(total))]
    # The images' own markers may change within this series.
    counts = [given.counts.get(kind, 0) for kind in given.order]
    if first.marker in given.before and counts.count(0) == 1 and sum(counts) < total:
        counts[len(given.before)] = total - sum(counts)
        ends = [sum(counts[: place + 1]) for place in range(len(counts))]
        return [(k, range(end - n, end)) for k, n, end in zip(given.order, counts, ends, strict=True)]
    return None


def may_have_lost_darks(markers: Mapping[int, Marker], given: SeriesOptions) -> bool:
    """Whether so many images are missing before the first projection that all which `--order` names may have gone."""
    first = min((image_id for image_id, marker in markers.items() if marker == "projections"), default=0)
    came = [marker for image_id, marker in markers.items() if image_id < first]
    unseen = [kind for kind in given.before if kind not in came]
    return "darks" in unseen and first - len(came) >= sum(given.counts.get(kind, 1) for kind in unseen)


def cut_by_markers(markers: Mapping[int, Marker], total: int) -> tuple[dict[Marker, list[int]], str | None]:
    """The image ids of each marker, and why the projections cannot be counted from the first, if they cannot.

    A lost image counts as a projection unless it lies among flats and darks, so that no angle is left out.
    """
    seen, ids, doubt = sorted(markers), defaultdict[Marker, list[int]](list), None
    projections = [each for each in seen if markers[each] == "projections"] or [-1]
    for image_id in range(total):
        after = bisect.bisect_left(seen, image_id)
        around = [image_id] if image_id in markers else seen[max(after - 1, 0) : after + 1]
        kinds = [markers[neighbour] for neighbour in around]
        ids["projections" if "projections" in kinds else kinds[0]].append(image_id)
        if "projections" in kinds and len(set(kinds)) > 1 and image_id < projections[-1]:
            doubt = "an image was lost where projections begin or pause, so the later angles are not certain"
    if any(projections[0] < image_id < projections[-1] for image_id in ids["invalid"]):
        doubt = "an invalid image lies among the projections, so the later angles are not certain"
    return ids, doubt


def geometry_of(start: Start, ids: Sequence[int], given: SeriesOptions, is_series: bool) -> Geometry | str:
    """Of the projections with these image ids, or why there is none."""
    axes = start.goniometer
    names = [given.axis] if given.axis else [name for name, axis in axes.items() if axis.increment]
    if given.step_deg is None and (len(names) != 1 or names[0] not in axes):
        return "their series has no single moving axis. Give --axis or --rotation-step"
    axis = axes.get(names[0], Axis()) if len(names) == 1 else Axis()
    step = axis.increment if given.step_deg is None else given.step_deg
    origin, numbers = (axis.start, ids) if given.start_deg is None else (given.start_deg, range(len(ids)))
    if is_series and numbers[-1] - numbers[0] >= len(ids):
        return "other images lie among them, and a series turns in even steps. If it does, give --rotation-start"
    angles = tuple(origin + number * step for number in (numbers[:1] if is_series else numbers))
    if not step or not all(map(math.isfinite, angles)):
        return "their series has no usable angles. Give --rotation-start and --rotation-step"
    fps, pixel_size_um = start.frame_time and 1 / start.frame_time, start.pixel_size_x and start.pixel_size_x * 1e6
    return Geometry(
        angles_deg=() if is_series else angles,
        turning=(angles[0], step, len(ids)) if is_series else None,
        fps=fps,
        pixel_size_um=pixel_size_um,
        saturation_value=start.saturation_value,
    )
