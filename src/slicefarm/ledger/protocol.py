"""What callers and ledger nodes say to each other, whichever back end holds the data."""

import time

import msgspec

from slicefarm.ledger.lineage import LEGACY, Lineage, Rank
from slicefarm.model.blocks import Entries
from slicefarm.model.clocks import Moment
from slicefarm.model.errors import Problem, invalid

MAX_KEYS = 5000
MAX_BYTES = 8 << 20
PAGE_KEYS = 1000
MAX_ADDING_KEYS = 500
"""For a transaction with `add`. Each block is then expected, written and perhaps read."""

MARK_FILE = "ledger-mark"
"""In a caller's data_dir. See `marks`."""
ACCEPT_LOSS_FILE = "accept-loss"
"""An operator creates it in a ledger node's data_dir to carry on with whatever data is left."""
RESCUED_KEY = "rescued"
"""It writes this one if it has left damaged records out, so transactions may be half there. A leader removes it."""

ACCEPTER = ACCEPT_LOSS_FILE + "\0"
"""The ledger stamps the acceptance of a loss as a call by this caller."""
EXCUSED = "excused\0"
"""A call by this, followed by a node's name, says that the ledger need not wait for that node. See `witnesses`."""

ROLLED_BACK = "ledger_rolled_back"
FOREIGN_MARK = "foreign_mark"


class Page(msgspec.Struct, frozen=True):
    """Asks for the first `limit` keys under `prefix` that are not less than `start`."""

    prefix: str
    start: str
    limit: int = PAGE_KEYS


class Txn(msgspec.Struct, frozen=True, kw_only=True):
    expect: dict[str, bytes | None] = {}
    put: dict[str, bytes] = {}
    delete_prefixes: list[str] = []
    read: list[str] = []
    page: Page | None = None
    add: dict[str, Entries] = {}
    """Entries for the blocks under these keys. Only `expect` and `claim` can go with this. See `merging`."""
    claim: dict[str, bytes] = {}
    """Each of these keys must be absent or have that value before any `QUERY`, and gets it with the entries."""
    at: Moment = {}
    """Each block that gets an entry keeps this, as its `added_at`. If it adds none, the answer has `at` too."""

    def key_count(self) -> int:
        listed = len(self.expect) + len(self.put) + len(self.delete_prefixes) + len(self.read) + len(self.add)
        return listed + len(self.claim) + (self.page.limit if self.page else 0)

    def checked_size(self) -> int:
        """The bytes in all keys and values. Raises if a back end could not take this transaction."""
        keys = [*self.expect, *self.put, *self.delete_prefixes, *self.read, *self.add, *self.claim]
        values = [*self.expect.values(), *self.put.values(), *self.claim.values()]
        try:
            size = sum(len(key.encode()) for key in keys) + sum(len(value or b"") for value in values)
        except UnicodeError as error:
            raise invalid(f"A ledger key must be valid Unicode: {error}.") from error
        size += sum(sum(map(len, entries.values())) for entries in self.add.values())
        adding = len(self.add) + len(self.expect) + len(self.claim) if self.add else 0
        if (self.add or self.claim) and not adding == self.key_count() <= MAX_ADDING_KEYS:
            raise invalid(
                f"A transaction that adds to blocks does nothing else, and has {MAX_ADDING_KEYS} keys at most."
            )
        if self.key_count() > MAX_KEYS or size > MAX_BYTES:
            raise invalid(f"A transaction holds at most {MAX_KEYS} keys and {MAX_BYTES >> 20} MiB. Split it.")
        prefixes = tuple(self.delete_prefixes)
        if any(key.startswith(prefixes) for key in self.put):
            raise invalid("A transaction cannot put a key under a prefix that it deletes.")
        return size


class Request(msgspec.Struct, frozen=True, kw_only=True):
    caller: str
    floor: int
    """The highest stamp that this caller was given. A ledger that has no such write of the caller's went backwards."""
    token: str = LEGACY
    """Of the generation that gave out `floor`."""
    seen: int = 0
    """The highest `Applied.seen` that this caller was given. A ledger that ends before it went backwards too."""
    admitted: str = ""
    """The token of the last generation that has admitted this node. It is on the node's disk."""
    process: int = 0
    """Random. It tells a node from a copy of it that was asking a moment before."""
    round: int
    """Rises when the caller gives up on an attempt. Lower rounds are then refused, so that no attempt lands late."""
    replicated: bool = False
    """The caller knows several members. One that runs alone, on another configuration, is not their ledger."""
    machine: str | None = None
    """As the caller's configuration has it. The ledger's may be from before the caller was added."""
    is_node: bool = False
    """A store or a coordinator, by the same."""
    is_store: bool = False
    is_fresh: bool = False
    """This process has never been served, so it cannot say that the ledger did not go on without it."""
    may_wait_s: float = 0
    """For another call, to share its commit."""
    txn: Txn


class Applied(msgspec.Struct, frozen=True, tag=True):
    stamp: int
    token: str
    succeeded: bool
    values: dict[str, bytes]
    taken: dict[str, Entries] = {}
    """Where an addition found an entry already."""
    rival: int | None = None
    """The place of a member that is adding to the same blocks. All would be quicker if the caller went there too."""
    seen: int = 0
    """A read may get no new stamp. This is then that of the last call, by anyone, whose writes it could see."""
    at: Moment = {}
    """What the caller's clock should show by now. So a leader that was frozen with its clocks learns of that."""
    gathers_s: float = 0
    """After an addition: for how long the member gathers the next ones, if several are under way."""


class Superseded(msgspec.Struct, frozen=True, tag=True):
    """Nothing was done, because the ledger has seen this later round."""

    round: int


class Admitted(msgspec.Struct, frozen=True, tag=True):
    """Nothing was done. This generation serves the node once it has saved the token in its mark."""

    token: str


Reply = Applied | Superseded | Admitted


UNNAMED = "?"
"""Stands for followed clusters whose tokens are not known, since the note is damaged or from 0.8.0."""


class DiskReport(msgspec.Struct, frozen=True):
    """What a stopped etcd member found on its disk."""

    rank: Rank | None = None
    """None unless a copy was read."""
    keys: int = 0
    voters: list[str] = []
    """All who may have voted for the write after this copy's last. Empty if the copy does not say."""
    lineage: Lineage = Lineage()
    followed: list[str] = []
    """The tokens of the clusters that it has agreed to found or join since it last served. See `UNNAMED`."""
    watched: bool = False
    """Its node has run ever since it served from this disk, so this is no old copy that was put back."""
    is_put_back: bool = False
    """Its files have been copied since its node last served from them."""
    damaged: bool = False
    """Its copy fails a check, so reading it again is of no use."""
    obstacle: str | None = None
    """What keeps it from being read for now, such as a full disk. Its copy may be sound, and the newest."""
    unopenable: bool = False
    """The obstacle is that etcd does not start on its files, as when it died unaware of its promotion."""
    written_off: list[str] | None = None
    """The words in its `ACCEPT_LOSS_FILE`, if it has one. They name members whose disks are gone for good."""
    excused: list[str] = []
    """The operator has said that these members need not be waited for, since no other disk was reverted."""
    majority: int = 2
    """So many of the `voters`, or more, have the write after this copy's last, if it was acknowledged."""
    is_slow: bool | None = None
    """Its syncs take so long that it should not found a cluster. 0.9.0 does not say."""
    accepted_at: float = 0
    """When its `ACCEPT_LOSS_FILE` was made. Releases up to 0.11.0 do not say."""


class Seat(msgspec.Struct, frozen=True):
    """An entry in etcd's list of members."""

    id: int
    peer_url: str
    votes: bool


class Invitation(msgspec.Struct, frozen=True):
    """Who may join a new etcd cluster before it serves, and the copy that it starts from."""

    names: list[str]
    rank: Rank | None
    lineage: Lineage = Lineage()


Version = tuple[int, int, int]


class Status(msgspec.Struct, frozen=True, kw_only=True):
    serving: bool = False
    catching_up: bool = False
    """It answers no caller until its copy is compared with another. If it was serving, it still lets others in."""
    commits: bool = False
    """It has just applied a write of its own, so its disk and its way to a majority work."""
    disk_hangs: bool = False
    """The other members then treat it as silent, so it loses its vote like one that is dead."""
    lags: bool = False
    """Its network has lately been far slower than the others'."""
    expired: bool = False
    """Its certificate is, so it answers only on connections that are open already."""
    reaches: list[int] = []
    """The other seats that it has just heard on both ports."""
    members: dict[str, str] = {}
    """The peer URLs in its configuration, by name."""
    cluster: str | None = None
    """Names the etcd cluster that this node runs in, or is trying to join."""
    seat_id: int | None = None
    seats: list[Seat] = []
    """Empty unless this node's etcd is a voter, and so can let others in."""
    hears: dict[str, int | None] = {}
    """The members that answered it last time, with their seats."""
    invitation: Invitation | None = None
    """Set while this node founds a cluster."""
    failed_foundings: int = 0
    """Since it last served."""
    gave_up_joining: bool = False
    """It cannot join, and the operator has written a member off. Members without a quorum should stop."""
    etcd_version: Version = (0, 0, 0)
    sync_s: float | None = None
    """How long its etcd lately took to sync the log."""
    usual_sync_s: float = 0
    """The median of those figures over some seconds, which a slow moment does not move."""
    disk: DiskReport | None = None
    """Set only while this node runs no member."""


def key_range(prefix: bytes) -> tuple[bytes, bytes]:
    """Half-open bounds of all keys under a prefix. UTF-8 never holds the byte 0xff."""
    return prefix, prefix + b"\xff"


def loss_record(accepted_at: float = 0) -> bytes:
    """An etcd ledger writes it at its founding, and again once it runs. Another value would begin another epoch."""
    return msgspec.msgpack.encode(accepted_at or time.time())


def rolled_back(finder: str) -> Problem:
    return Problem(
        503,
        ROLLED_BACK,
        f"The ledger has lost writes that it acknowledged to {finder}, and serves nobody. Stop the cluster and put the "
        f"newest ledger disks back. Only if they are gone for good, delete {MARK_FILE!r} in the data_dir of every "
        f"store and coordinator, and create {ACCEPT_LOSS_FILE!r} in that of a ledger node.",
    )


def foreign_mark(caller: str) -> Problem:
    return Problem(
        503,
        FOREIGN_MARK,
        f"The {MARK_FILE!r} of {caller} is from another history than this ledger, so one of them is on a wrong disk. "
        f"If the other nodes are served, it is {caller}: give it its own disk back, or an empty data_dir. If it has "
        "its own, and was once served by wrong ledger disks, delete that file.",
    )


def unproven_history(caller: str, doubt: str) -> Problem:
    return Problem(
        503,
        FOREIGN_MARK,
        f"The ledger may be on a disk from a trial or another copy of this cluster, so it does not serve {caller}: "
        f"{doubt}. Start the other stores and coordinators. If they are refused too, put the right ledger disks back. "
        f"Only if you are sure that the ledger has those, stop {caller} and delete its {MARK_FILE!r}.",
    )
