"""What the stores keep so that a lost ledger can be rebuilt: a label in each manifest, and tombstones."""

from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from slicefarm.model.moments import LedgerMoment
from slicefarm.model.records import Header
from slicefarm.model.segments import outer_id

_KEY = "label"


class Label(msgspec.Struct, frozen=True):
    name: str
    header: Header
    cluster: str
    """The name of its identity file, since unrelated clusters may share an archive."""

    @classmethod
    def found_in(cls, values: Mapping[str, bytes]) -> "Label | None":
        """Releases up to 0.8.0 wrote none."""
        return msgspec.msgpack.decode(values[_KEY], type=cls) if _KEY in values else None

    def as_values(self) -> dict[str, bytes]:
        """Without what changes after the scan's end, or follows from its records."""
        lasting = replace(self.header, order=0, size_bytes=0, archive=None, archived_twice=False, is_labelled=True)
        lasting = replace(lasting, manifest=None, summary=None, layout=None, contents={}, gaps=None)
        lasting = replace(lasting, token=None, kept=False, ended_s=0, epoch=0, listed_frames=0)
        return {_KEY: msgspec.msgpack.encode(replace(self, header=lasting))}


class Tombstone(msgspec.Struct, frozen=True, array_like=True):
    scan_id: str
    name: str
    deleted_at: LedgerMoment | None
    """None on a disk that was only told of it. A rebuild deletes no data for that."""
    inherited: LedgerMoment | None = None
    """The moment instead, if two other machines vouched for it."""


class Rebuilt(msgspec.Struct):
    """The answer to `POST /v1/cluster/rebuild`. Ask again until it is done."""

    done: bool = False
    returned: int = 0
    deleted: int = 0
    """Scans that the ledger now knows to be deleted."""
    left: dict[str, str] = {}
    """By id, why a folder stays unknown. By name, why a node stays out."""
    lacking: list[str] = []
    """Those in `left` that could not be read or are not whole, so that a scan or its frames may still be missing."""
    doubted: list[str] = []
    """Those in `lacking` that no further run can settle. Their frames stay on the stores until their scan ends."""
    rejoined: list[str] = []
    """Stores that had left as far as the ledger knew, and were taken back because they hold data."""
    renamed: dict[str, str] = {}
    """Scans that are back under these names, since other scans have taken those that they had."""

    def lacks_part_of(self, scan_id: str) -> bool:
        return scan_id in map(outer_id, (*self.lacking, *self.doubted))

    def doubt(self, item: str, why: str) -> None:
        self.left[item] = why
        self.doubted.append(item)

    def lack(self, item: str, why: str) -> None:
        if item not in self.lacking:
            self.left[item] = why
            self.lacking.append(item)
