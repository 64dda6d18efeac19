"""The launcher's decisions, free of I/O. Peers are given by name, and those that did not answer are left out.

They rest on two facts. Every acknowledged write is on two disks. A seat lasts for one run of one etcd process, so
once its launcher says that it has left the seat, that seat never votes again.
"""

from collections.abc import Mapping
from dataclasses import dataclass

from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE, DiskReport, Rank, Seat, Status

VOUCHING = Rank(0, 0)
"""The rank of a disk that was cleared while both other members held everything. It is empty, but no loss."""

SLOW_SYNC_S = 0.03


@dataclass(frozen=True)
class Found:
    founder: str
    """The member with the newest disk."""


@dataclass(frozen=True)
class Wait:
    reason: str


def plan_founding(names: list[str], disks: Mapping[str, DiskReport]) -> Found | Wait:
    """Who starts the next generation, given the disks of the members that have stopped.

    An old disk looks intact, so all three must be heard. If at most one is old, blank or damaged, then the newest of
    them holds every acknowledged write. An operator can accept a loss only once no disk is left to be read.
    """
    accepted = [disk.written_off for disk in disks.values() if disk.written_off is not None]
    silent = [name for name in names if name not in disks]
    if 2 * len(disks) <= len(names) or any(all(name not in each for each in accepted) for name in silent):
        return Wait(
            f"Waiting for {' and '.join(silent)}, whose disk may be the newest. Start it, if need be on a new disk."
        )
    lost = sorted(name for name, disk in disks.items() if disk.rank is None)
    if len(lost) + len(silent) > 1 and not all(map(_is_unused, disks.values())):
        if obstacles := [f"{name}: {disks[name].obstacle}" for name in lost if disks[name].obstacle]:
            return Wait(f"Waiting to read a disk that may be the newest. Make room, or mend it. {' '.join(obstacles)}")
        if not accepted:
            return Wait(
                f"The disks of {' and '.join(lost)} are blank or damaged. Put one back. Only if they are gone for "
                f"good, create {ACCEPT_LOSS_FILE!r} in the data_dir of a running ledger node."
            )
    return Found(max(disks, key=lambda name: (disks[name].rank or (-1, 0), -names.index(name))))


def _is_unused(disk: DiskReport) -> bool:
    """Blank, or left by a first start that was cut short."""
    return disk.rank.generation == 1 and disk.keys == 0 if disk.rank else not (disk.damaged or disk.obstacle)


def quorum_is_gone(seats: list[Seat], owners: Mapping[str, str], peers: Mapping[str, Status]) -> bool:
    """Whether so many voters have left for good that no majority can form. Silence proves nothing.

    `owners` maps peer URLs to names. `seats` must have been read before `peers`.
    """
    voters = [seat for seat in seats if seat.votes]
    left = [seat for seat in voters if (peer := peers.get(owners.get(seat.peer_url, ""))) and peer.seat_id != seat.id]
    return bool(left) and 2 * len(left) >= len(voters)


def all_voters_know(seat: Seat, seats: list[Seat], owners: Mapping[str, str], peers: Mapping[str, Status]) -> bool:
    """A starting etcd asks any member which seat is its own. One that lagged would name the old one, with its vote."""
    knowing = {name for name, peer in peers.items() if seat in peer.seats}
    return all(owners.get(voter.peer_url) in knowing for voter in seats if voter.votes)


def may_open(cluster: str, seats: list[Seat], followers: set[str], peers: Mapping[str, Status]) -> bool:
    """Whether a founder may let its new cluster serve.

    Writes must reach two disks, and everyone who was heard at the founding must have given up founding a rival.
    """
    following = {name for name, peer in peers.items() if peer.cluster == cluster}
    return sum(seat.votes for seat in seats) >= 2 and followers <= following


def has_rival(cluster: str, peers: Mapping[str, Status]) -> bool:
    return any(peer.seats and peer.cluster != cluster for peer in peers.values())


def quicker_seat(own_sync_s: float, peers: Mapping[str, Status]) -> int | None:
    """Who should lead instead. Every commit waits for the leader's disk, but only for the quicker follower's."""
    quicker = [peer for peer in peers.values() if peer.serving and peer.sync_s and 4 * peer.sync_s < own_sync_s]
    return min(quicker, key=lambda peer: peer.sync_s or 0).seat_id if quicker else None
