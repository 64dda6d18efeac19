"""Whether images that are named as flats or darks are plainly this scan's, or only candidates to choose from."""

import re
from collections import defaultdict
from collections.abc import Sequence
from pathlib import PurePath

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.scan import FrameKind
from slicefarm.sources.files import names

_WHEN = "before|after|pre|post|start|end|begin|initial|final|opening|closing|first|last|middle|mid|between"
_EXPOSURE = re.compile(r"(?<![0-9])(?<![0-9]m)[0-9]+(?:[.p][0-9]+)?[ _]?(?:[mu]?s|m?sec)(?![a-z])", re.I)
_NUMBERED = re.compile(r"([a-z]*)[^a-z0-9]*([0-9]+)")
_CLOCK = re.compile(r"(?<!\d)(?:20\d\d(?:\D?\d\d){2}\D\d\d(?:\D?\d\d){2}|\d\d(?:\D\d\d){2})(?!\d)")
_FLATS = re.compile(r"(?:flat|white)(?:field)?s?|ff|ob")


def name_several_scans(found: Sequence[PurePath], projections: Sequence[PurePath]) -> bool:
    """Whether several have a label that all the projections have, such as the `s5` of `s5_0001`, and others not.

    A clock may reach the projections' minute among them. It is passed over if one counter runs through them all.
    """
    are_counted = any(map(names.counts_through, names.changing_numbers(found)))

    def numbers(name: PurePath) -> list[tuple[str, str]]:
        return _NUMBERED.findall((_CLOCK.sub("0", str(name)) if are_counted else str(name)).lower())

    each = [set(numbers(name)[:-1]) for name in found]  # The last one counts them.
    common = set(numbers(projections[0])) & set(numbers(projections[-1]))
    return any(1 < sum(number in own for own in each) < len(found) for number in common)


def require_plain(
    where: str, kind: FrameKind, found: Sequence[PurePath], projection: PurePath, are_as_many: bool
) -> None:
    """Series from before and after the scan are one set. They may be `as_many` frames as the projections."""
    candidates = defaultdict[object, list[PurePath]](list)
    for name in found:
        timeless = (re.sub(f"^(?:{_WHEN})|(?:{_WHEN})$", "", word).removesuffix("s") for word in names.words(name))
        candidates[frozenset(filter(None, timeless)), *_EXPOSURE.findall(str(name))].append(name)
    added = set(names.words(found[0])) - set(names.words(projection))
    if len(candidates) > 1:
        doubt = f"several series that are named as {kind}"
    elif kind == "darks" and any(map(_FLATS.fullmatch, added)):
        doubt = "darks that are named for the flats"
    elif names.is_processed(found[0], projection) or (are_as_many and not names.says_only(kind, found[0], projection)):
        doubt = f"images that are named as {kind}, but may be a processed copy of the projections"
    else:
        return
    raise choice(where, kind, doubt, [some for one in candidates.values() for some in names.by_series(one).values()])


def choice(where: str, kind: FrameKind, doubt: str, series: Sequence[Sequence[PurePath]]) -> Problem:
    own_darks = " If the flats have darks of their own, name those with --darks-of-flats." * (kind == "darks")
    return invalid(
        f"{where} has {doubt}: {names.counted(series)}. "
        f"Name the projections' {kind} with --{kind} 'PATTERN'.{own_darks}"
    )
