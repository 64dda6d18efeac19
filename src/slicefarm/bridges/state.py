"""What a spool knows of its frames, and the drafts from which a killed bridge's next start learns it.

The file `state` is synced twice a second, for power cuts. In between, each change goes to a draft, which is not
synced. Two drafts take turns, so that one is whole whenever the process ends.
"""

import contextlib
import logging
import os
from itertools import compress
from pathlib import Path
from typing import Any

import msgspec

from slicefarm.bridges.assembly import Aside, Assembly, Frame
from slicefarm.bridges.frame_files import write_sealed
from slicefarm.bridges.lenders import Lenders
from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.files import read_file
from slicefarm.model.scan import FrameKind

log = logging.getLogger(__name__)


class Juncture(msgspec.Struct, frozen=True):
    """Two are equal if the camera has taken no frame between them, and tomoscan has begun no scan."""

    group: str
    latest_frame: tuple[int, float]
    """Its id and its stamp."""
    started_s: float | None

    def is_in_run_of(self, other: "Juncture") -> bool:
        return self == other or bool(self.started_s and self.started_s == other.started_s)


class Lead(msgspec.Struct, frozen=True):
    """The flats and darks of a running scan, which a pvAccess bridge set aside as it stopped."""

    juncture: Juncture
    frames: dict[FrameKind, list[Aside]]
    variables: dict[str, Any] = {}
    """Those of tomoscan that describe the scan, as it read them. None stands for one that was edited."""
    is_over: bool = False
    """The camera's latest frame was the last of its kind that the scan takes."""


class State(msgspec.Struct):
    assembly: Assembly = msgspec.field(default_factory=Assembly)
    protocol: bytes = b""
    """What the protocol needs to carry on after a restart."""
    undecided: list[int] = []
    """The serial numbers of the frames that the protocol holds."""
    undecided_ids: list[int] = []
    """The detector's own numbers for them. Spools up to 0.8.0 lack these."""
    released: set[int] = set()
    """Frames that are no longer needed, but may still have a file."""
    next_serial: int = 1
    last_sorted: int = 0
    """The serial number of the last frame that the protocol was given."""
    lenders: Lenders = msgspec.field(default_factory=Lenders)
    previous: dict[str, str] = {}
    """Only in a spool up to 0.7.0: the last scan that was delivered with a `center`, `flats` or `darks`."""
    lead: Lead | None = None
    generation: int = 0
    """It rises at each start and each sync. Releases up to 0.8.0, which know no drafts, leave it at 0."""

    def remember(self, protocol: bytes, frames: list[Frame]) -> None:
        self.protocol = protocol
        self.undecided = [frame.serial for frame in frames if frame.serial is not None]
        self.undecided_ids = [frame.number for frame in frames if frame.serial is not None]

    def place(self, projection: Frame, scan_number: int, index: int) -> None:
        """For one that a killed bridge had not got round to."""
        if (scan := self.assembly.open) and scan.number == scan_number and not scan.knows("projections", index):
            self.assembly.place("projections", index, projection)
            others = [serial != projection.serial for serial in self.undecided]
            self.undecided = list(compress(self.undecided, others))
            self.undecided_ids = list(compress(self.undecided_ids, others))

    def known(self) -> set[int]:
        """The serial numbers of the frames that it says anything of."""
        unsaved = (serial for scan in self.assembly.scans for *_, serial in scan.unsaved())
        return {*self.undecided, *unsaved, *(aside.serial for aside in self.assembly.aside)}


class StateDrafts:
    def __init__(self, folder: Path) -> None:
        self._files = [folder / f"state.{turn}.draft" for turn in range(2)]
        """The next to be overwritten comes first."""
        self._count = 0

    def read_synced(self, file: Path) -> State:
        """If it is damaged, the latest sound draft stands in for it."""
        try:
            return read_file(file, State)
        except DamagedError as error:
            if (state := self.latest(empty := State(generation=1))) is empty:
                raise
            log.warning("Carrying on from a draft of the spool's state. %s", error)
            return state

    def latest(self, synced: State) -> State:
        """The state to start from, with a generation above all that are on disk."""
        found = list[tuple[int, int, Path, State]]()
        for file in self._files:
            with contextlib.suppress(FileNotFoundError, DamagedError):
                count, draft = read_file(file, tuple[int, State])
                found.append((draft.generation, count, file, draft))
        generation, _, newest, draft = max(found, default=(0, 0, None, synced))
        self._files.sort(key=lambda file: file == newest)
        state = draft if 0 < synced.generation <= generation else synced
        state.generation = max(generation, synced.generation) + 1
        return state

    def write(self, snapshot: bytes) -> None:
        self._count, file = self._count + 1, self._files[0]
        os.truncate(file, write_sealed(file, file.name, msgspec.msgpack.encode((self._count, msgspec.Raw(snapshot)))))
        self._files.reverse()
