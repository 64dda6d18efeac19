"""A store's report, and the orders that answer it."""

import math

import msgspec

from slicefarm.model.changes import Changes, Nodes
from slicefarm.model.clocks import Moment
from slicefarm.model.messages.probes import Rates
from slicefarm.model.nodes import StoreNode
from slicefarm.model.records import Record

DRAINS_VALID_S = 1.0
"""A store begins no write by older knowledge of the drains, unless the ledger is slow."""


class SavedFrames(msgspec.Struct, frozen=True, array_like=True):
    """These records were just seen in the ledger."""

    scan_id: str
    records: dict[str, Record]
    at: Moment | None = None
    """When they were saved, if this store has just written them."""
    acquisition: str | None = None
    """The one that the scan is bound to, if they were sent under it."""


class PendingFrames(msgspec.Struct, frozen=True, array_like=True):
    """A store can give their bands from its memory. They have no records yet, and may never get any."""

    scan_id: str
    records: dict[str, Record]
    acquisition: str | None = None


class StoreReport(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    boot: str
    free_bytes: int
    total_bytes: int = 0
    cores: int = 1
    """How many it can use."""
    cpus: tuple[str, int] | None = None
    """A name for the cores that it may run on, and their number. Other nodes may have the same."""
    memory_bytes: float = math.inf
    cpu_s: float = 0
    """Of all its processes. This and the figures down to `held_back_s` are totals since it started."""
    runnable_s: float = 0
    """For how long its event loop had a core or waited for one."""
    bands: int = 0
    band_bytes: int = 0
    """What it gave to workers."""
    slice_bytes: int = 0
    """What it took from workers."""
    reads: int = 0
    """Readers' requests."""
    disk_bytes: int = 0
    disk_busy_s: float = 0
    """For all writes. A disk can be busy all the time and still take more, in larger appends."""
    frames: int = 0
    frame_bytes: int = 0
    """What it took from detectors, before packing."""
    held_back_s: float = 0
    """For how long frames or slices had to wait for their turn. Meanwhile the stores were the limit."""
    under_way_bytes: int = 0
    """Of the frames, copies and slices that it is receiving or saving just now."""
    packed: list[tuple[str, bool, int, int]] = []
    """A sample of what it has just saved: the scan's id, whether they are slices, how many, and their bytes."""
    rates: Rates | None = None
    saved: list[SavedFrames] = []
    pending: list[PendingFrames] = []
    sent_at: Moment = {}
    takes_writes: bool = True
    """Its disk's latest write has neither failed nor hung, and it is not cut off from the other stores."""
    write_s: float = 0
    """What the quickest of its last few trial writes took."""
    link_bytes_per_s: float = 0
    """The best of its last few trial transfers with other stores."""
    trouble: str = ""
    """How its disk, or the ledger, has lately failed it."""
    viewing_is_silent: bool = False
    """Its viewing process does not answer."""
    reaches: frozenset[str] | None = None
    """The stores and coordinators of its configuration, but for those that it cannot call."""
    answering: frozenset[str] | None = None
    """Those of them that have answered it since either last started or failed."""
    is_abridged: bool = False
    """Those two are left out, since they are as before."""
    lagging: frozenset[str] = frozenset()
    """The stores at which its transfers keep being outrun."""
    ledger_late_s: float = 0
    """Its slowest call to the ledger, which fades within seconds. Each of its readers waits for such a call."""
    members: str = ""
    """The digest of the `Changes` that it knows."""
    node: StoreNode | None = None
    """The entry that it was started with."""
    nodes: Nodes | None = None
    """Those that it knows, if its last orders had other `places`."""
    to_repair: list[str] = []
    """Scans with a copy that turned out damaged or missing here."""
    to_tidy: list[str] = []
    """Scans that were written to, and so may have a needless copy here."""


class StoreOrders(msgspec.Struct, frozen=True):
    stores_down: list[str]
    order: list[str] = []
    """The ids of the active scans, the most urgent first."""
    rates: Rates | None = None
    crowding: dict[str, float] = {}
    """As in `WorkerOrders`."""
    unhurried: frozenset[str] = frozenset()
    """The ids of scans that are far from their end. Their frames can wait for the next heartbeat to be reported."""
    draining: frozenset[str] = frozenset()
    sealed: frozenset[str] = frozenset()
    members: Changes | None = None
    """Unless the store knows them."""
    places: str = ""
    """The leader's `digest_of_places`."""
    sent_at: Moment = {}
    ending: frozenset[str] = frozenset()
    """The ids of scans whose frames it should report while they are still pending."""
    asked_s: float = -math.inf
    """The store fills this in: when it sent its report, by the monotonic clock that its processes share."""
