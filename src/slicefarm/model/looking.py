"""Looking at part of a volume: what is asked for, and the signed texts that carry it."""

import base64
import math
import re
import struct
import zlib
from collections.abc import Iterator, Mapping, Sequence, Sized
from typing import Annotated, Literal, NamedTuple, Self

import msgspec
from msgspec.structs import replace

from slicefarm.model.credentials import LinkKey
from slicefarm.model.errors import Problem, invalid

Triple = tuple[int, int, int]

MAX_REGION_BYTES = 1 << 30
MAX_BIN = 256
MAX_LINK_S = 366 * 86400
LEASE_S = 0.75
"""For how long a store goes by the leader's word that a scan is still there. A deletion is answered only after that."""
CHUNK_SIDE = 48
"""A smaller chunk moves fewer bytes for a cut, and a larger one needs fewer requests. See journal/viewers.md."""
_RANGE = re.compile(r"(-?[0-9]{1,18})?:(-?[0-9]{1,18})?")


class Box(msgspec.Struct, frozen=True, array_like=True):
    start: Triple
    """Its first voxel in the whole volume, (z, y, x)."""
    shape: Triple
    """After binning."""
    bins: tuple[int, int] = (1, 1)
    """How many voxels are averaged along z, and along each of y and x."""

    @property
    def rows(self) -> range:
        return range(self.start[0], self.start[0] + self.shape[0] * self.bins[0])

    @property
    def voxels(self) -> int:
        return math.prod(self.shape)

    def bands(self, most_voxels: int) -> Iterator["Box"]:
        """Boxes whose voxels, end to end, are this one's."""
        (z, y, x), (depth, height, width) = self.start, self.shape
        planes, lines = max(1, most_voxels // (height * width)), max(1, most_voxels // width)
        for plane in range(0, depth, planes):
            for line in range(0, height, lines):
                start = z + plane * self.bins[0], y + line * self.bins[1], x
                yield replace(self, start=start, shape=(min(planes, depth - plane), min(lines, height - line), width))


class Grey(msgspec.Struct, frozen=True, array_like=True):
    """Whole numbers in place of floats. `low` becomes 0, and `high` the largest."""

    bits: int
    low: float
    high: float
    tallied: bool = False
    """A region then ends with a `Tally`."""


class Tally(NamedTuple):
    """What grey levels no longer show of their voxels."""

    low: float = math.inf
    high: float = -math.inf
    clipped: int = 0

    def plus(self, packed: bytes | bytearray | memoryview) -> "Tally":
        """Of these voxels, and of those whose bytes end with another tally."""
        low, high, clipped = TALLY.unpack(packed[-TALLY.size :])
        return Tally(min(self.low, low), max(self.high, high), self.clipped + clipped)


TALLY = struct.Struct("<ffQ")


def dtype_of(grey: Grey | None) -> str:
    return "<f4" if grey is None else "|u1" if grey.bits == 8 else "<u2"


def checked_range(low: float, high: float) -> tuple[float, float]:
    if not -1e30 < low < high - 1e-30 < 1e30:
        raise invalid(f"The grey range is {low:g} to {high:g}. Give two finite numbers, the lower one first.")
    return low, high


def grey_of(bits: int, grey_range: tuple[float, float] | None) -> Grey | None:
    if bits not in (8, 16, 32):
        raise invalid(f"bits is {bits}, but must be 8, 16 or 32.")
    if (bits == 32) != (grey_range is None):
        raise invalid("With 8 or 16 bits, and only then, give grey_range: the values of the lowest and highest level.")
    return Grey(bits, *checked_range(*map(float, grey_range))) if grey_range is not None else None


def region_in(shape: Triple, query: Mapping[str, str], is_sweep: bool) -> tuple[Box, Grey | None]:
    if unknown := query.keys() - {"z", "y", "x", "bin", "bits", "grey_range", "tally"}:
        raise invalid(f"A region has z, y, x, bin, bits, grey_range and tally, but no {min(unknown)[:40]!r}.")
    try:
        factor, bits = int(query.get("bin", "1")), int(query.get("bits", "32"))
        low, high = map(float, query.get("grey_range", "0:1").replace(" ", "+").split(":"))
    except ValueError as error:
        raise invalid("bin and bits are whole numbers, and grey_range is LOW:HIGH.") from error
    grey = grey_of(bits, (low, high) if "grey_range" in query else None)
    if "tally" in query:
        if not grey or query["tally"] != "true":
            raise invalid("tally can only be true, and is for 8 or 16 bits.")
        grey = replace(grey, tallied=True)
    box = box_in(shape, [query.get(axis, ":") for axis in "zyx"], factor, is_sweep)
    if (size_bytes := box.voxels * bits // 8) > MAX_REGION_BYTES:
        advice = "Ask for it in parts, or with bin or fewer bits."
        raise invalid(f"The region has {size_bytes:,} bytes, and may have {MAX_REGION_BYTES:,}. {advice}")
    return box, grey


def name_a_volume(series: str) -> Problem:
    return invalid(f"{series!r} is a series. Name a volume, as in {series}/volumes/0 or /volumes/latest.")


def width_unknown(scan: str) -> Problem:
    return Problem(409, "not_final", f"The width of {scan!r} is not known until its centre is found.")


def box_in(shape: Sequence[int], ranges: Sequence[str], factor: int, is_sweep: bool) -> Box:
    """Ranges are Python's. Voxels at the far ends that do not fill a bin are left out."""
    if not 1 <= factor <= MAX_BIN:
        raise invalid(f"bin must be from 1 to {MAX_BIN}.")
    if is_sweep and factor > 1:
        raise invalid("Binning would blend the slices of a sweep. Leave it out.")
    z, y, x = (_span(axis, text, size, factor) for axis, text, size in zip("zyx", ranges, shape, strict=True))
    return Box((z.start, y.start, x.start), (len(z) // factor, len(y) // factor, len(x) // factor), (factor, factor))


def _span(axis: str, text: str, size: int, least: int) -> range:
    if not (ends := _RANGE.fullmatch(text)):
        raise invalid(f"{axis} is {text[:40]!r}. Give FIRST:STOP, such as 10:50. Either may be left out.")
    if len(span := range(size)[slice(*(int(end) if end else None for end in ends.groups()))]) < least:
        raise invalid(f"{axis}={text} holds {len(span)} of the volume's 0:{size}, but must hold at least {least}.")
    return span


class LinkRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    expires_s: Annotated[float, msgspec.Meta(gt=0, le=MAX_LINK_S)] = 86400
    bits: Literal[8, 16, 32] = 32
    grey_range: tuple[float, float] | None = None


class Links(msgspec.Struct, frozen=True):
    zarr: str
    expires_at: float
    """Unix time."""


class _Signed(msgspec.Struct, frozen=True, array_like=True):
    scan: str
    """Or a volume's name. The id is then that of its series."""
    scan_id: str
    """Without it, a link could open another scan of that name after a ledger was lost."""
    grey: Grey | None
    expires_at: float | None

    def path(self, kind: str, key: LinkKey) -> str:
        text = base64.urlsafe_b64encode(msgspec.msgpack.encode(self)).decode().rstrip("=")
        return f"/{kind}/{text}/{key.sign(signed_text(kind, text))}"

    @classmethod
    def from_text(cls, text: str, now: float) -> Self:
        signed = msgspec.msgpack.decode(base64.urlsafe_b64decode(text + "=="), type=cls)
        if signed.expires_at is not None and now >= signed.expires_at:
            raise Problem(401, "unauthorized", "This link has expired. Make another with `slicefarm link`.")
        return signed


class Shared(_Signed, frozen=True):
    """In a link under /volumes/, which coordinators take. It opens one volume or series."""


class Look(_Signed, frozen=True):
    """In a link under /looks/, which any store takes. It opens one box."""

    box: Box
    chunk: Triple | None
    """The shape of the Zarr chunk that it fills. Without one, it comes as a `.npy` file."""


def signed_text(kind: str, text: str) -> str:
    """So that no kind of link passes for another."""
    return text.replace("/", "%2F") if kind == "links" else f"{kind}/{text}"


class Locate(msgspec.Struct, frozen=True, array_like=True):
    """A store asks the leader for the slices beyond the first `known` that the leader of `term` told it of."""

    scan: str
    scan_id: str
    term: str
    known: int


class Located(msgspec.Struct, frozen=True, array_like=True):
    term: str
    known: int
    """How many of the store's still hold."""
    slices: list["Held"]
    stores: list[str]
    """Those of the tier."""
    down: set[str]
    state: str
    side: int
    """Of a slice."""


class Held(msgspec.Struct, frozen=True, array_like=True, gc=False):
    row: int
    folder: str
    """The id that its blob is kept under."""
    blob: str
    holders: tuple[str, ...]


def home_of(scan: str, row: int, tier: Sized) -> int:
    """The place in the tier of the store that serves this row's chunks. A chunk of level 1 has one home too."""
    return (zlib.crc32(scan.encode()) + row // (2 * CHUNK_SIDE)) % len(tier)


def in_turn(scan: str, holders: Sequence[str], row: int, tier: Sequence[str]) -> list[str]:
    """The stores to ask for a slice, in order: its home, those of the tier in turns by layer, and then the others.

    Any store of the tier can read an archived slice, which has no holders.
    """
    near = sorted(name for name in holders or tier if name in tier) or sorted(holders)
    first = near.index(home) if (home := tier[home_of(scan, row, tier)]) in near else row // CHUNK_SIDE % len(near)
    return [*near[first:], *near[:first], *(name for name in holders if name not in near)]
