"""The launcher's decisions, free of I/O. Peers are given by name, and those that did not answer are left out.

They rest on three facts. Every acknowledged write is on the disks of two voters. The copy from just before a write
names all who could vote for it. A seat lasts for one run of one etcd process, so once its launcher says that it has
left the seat, that seat never votes again.
"""

from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass

from slicefarm.ledger.lineage import VOUCHING, Copy, contains, is_guess, may_descend
from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE, UNNAMED, DiskReport, Invitation, Seat, Status

SLOW_SYNC_S = 0.03
ELECTIONS_SYNC_S = 0.2
"""A vote is synced, and etcd waits 0.5 to 1 s for it. A majority that needs a slower disk may never keep a leader."""
_IN_THE_WAY_S = 2.0
_TRIES_AT_FOUNDING = 3
"""Others' restarts end a founding too, and a founder with a newer etcd shuts the older ones out."""


@dataclass(frozen=True)
class Found:
    founder: str
    source: str
    """The member with the newest disk. If that is another, the founder fetches its copy first."""
    invited: list[str]


@dataclass(frozen=True)
class Wait:
    reason: str


@dataclass(frozen=True)
class Outvoted:
    """These members must set their copies aside. Their disks then count as blank."""

    names: list[str]


def plan_founding(
    names: list[str], disks: Mapping[str, DiskReport], handicaps: Mapping[str, tuple[int, ...]]
) -> Found | Outvoted | Wait:
    """Who starts the next generation, given the disks of the members that have stopped, and their `handicaps`.

    An old disk looks intact, so `_enough_voters` of the newest copy must be heard. A later write is on two of their
    disks, of which at most one is old, blank or damaged. The same holds for a later generation, because only they are
    invited to open it, unless one of them is the bad disk already. An operator can accept a loss only once no disk is
    left to be read.

    Voters that were restored prove nothing. Any other member may have a later write, or the operator's word, without
    which the backup's tokens would be in force again.
    """

    def newest_first(name: str) -> tuple[int, ...]:
        return *(-number for number in disks[name].rank or (-1, 0)), names.index(name)

    if not (whole := [name for name in disks if all(_holds(disks[name], disk) for disk in disks.values())]):
        return _settle_fork(names, disks)
    source = min(whole, key=newest_first)
    accepted = [disk.written_off for disk in disks.values() if disk.written_off is not None]
    if not accepted and (doubt := _doubt_descent(source, names, disks) or _doubt_counts(source, names, disks)):
        return doubt
    voters = disks[source].voters if {*names} >= {*disks[source].voters} > set() else names
    is_restored = _are_restored(voters, disks)
    enough = _enough_voters(voters, disks[source], disks)
    needed = enough if _speak_for_all(enough, disks) and not is_restored and 2 * len(disks) > len(names) else names
    excused = {name for disk in disks.values() for name in disk.excused if not why_indispensable(names, disks)}
    silent = [name for name in needed if name not in disks and name not in excused]
    if 2 * len(disks) <= len(names) or any(all(name not in each for each in accepted) for name in silent):
        command = f" If it stays away, run `slicefarm serve-without {' '.join(silent)} --config FILE`."
        return Wait(
            f"Waiting for {' and '.join(silent)}, whose disk may be the newest. Start it, if need be on a new disk."
            + command * (not why_indispensable(names, disks))
        )
    lost = [name for name in needed if name in disks and disks[name].rank is None]
    # Losing a vote is no disk fault. Nor is never having had one, which two voters' copies show.
    never_voted = len(_copies(voters, disks)) >= 2
    lost = [name for name in lost if name in voters or not (never_voted or disks[name].unopenable)]
    is_loss = len(lost) + len(silent) > 1 and not all(map(_is_unused, disks.values()))
    awaited = {*lost} if is_loss else set()
    if is_restored and not accepted:
        awaited |= {name for name, disk in disks.items() if not disk.unopenable}  # A backup needs no opening.
    if obstacles := [f"{name}: {disks[name].obstacle}" for name in sorted(awaited) if disks[name].obstacle]:
        return Wait(f"Waiting to read a disk that may be the newest. Make room, or mend it. {' '.join(obstacles)}")
    if is_loss and not accepted:
        return Wait(
            f"The disks of {' and '.join(lost)} are blank or damaged. Put one back. Only if they are gone for "
            f"good, create {ACCEPT_LOSS_FILE!r} in the data_dir of a running ledger node."
        )
    # A voter whose disk cannot be read may be unable to join. It is the bad disk until it has, so others may stand in.
    is_short = is_loss or {*needed, *voters} - {*disks} or any(disks[name].obstacle for name in voters)
    invited = sorted(disks) if is_short else voters
    # All must choose alike, so a member of 0.9.0 makes the others ignore what it does not know.
    slow = {name for name in disks if disks[name].is_slow and all(it.is_slow is not None for it in disks.values())}
    founder = min(
        invited,
        key=lambda name: (bool(disks[name].obstacle), handicaps.get(name, ()), name in slow, newest_first(name)),
    )
    return Found(founder, source, invited)


def why_indispensable(names: list[str], disks: Mapping[str, DiskReport]) -> str | None:
    """Why a silent member may have a write that these disks lack, even if none was reverted without a trace.

    Most voters have each write, and all who open a later generation note that first. So most voters' own disks will do,
    if they all end in one generation, and none has followed another.
    """
    if doubted := [name for name, disk in disks.items() if not _copies([name], disks) or disk.is_put_back]:
        return f"The disk of {doubted[0]} is blank, unreadable, half joined or put back from a copy."
    newest = max(disks.values(), key=lambda disk: disk.rank or VOUCHING)
    if any({disk.lineage.token, *disk.followed} != {newest.lineage.token} for disk in disks.values()):
        return "The members that run were stopped in the middle of a restart, or hold different histories."
    if 2 * len(disks) <= len(names) or 2 * len(disks.keys() & newest.voters) <= len(newest.voters):
        return "Too few members have read their disks. Start the others, and try again."
    return None


def may_be_old(disks: Mapping[str, DiskReport]) -> bool:
    """Whether a disk that was put back is not the only bad one, so that even the newest copy may lack a write."""
    bad = [disk for disk in disks.values() if disk.is_put_back or disk.rank is None]
    return len(bad) > 1 and any(disk.is_put_back for disk in bad)


def handicaps(statuses: Mapping[str, Status]) -> dict[str, tuple[int, ...]]:
    """Why others might be unable to join a member's cluster. The one with the least founds it.

    Its disk or its port may not let it start one. They join only one that is where their configuration says. And a
    cluster takes on its founder's release, and then lets no older etcd in.
    """
    lists = [status.members for status in statuses.values()]
    return {
        name: (
            status.failed_foundings // _TRIES_AT_FOUNDING,
            sum(each != status.members for each in lists),
            sum(each.get(name) != status.members.get(name) for each in lists),
            *status.etcd_version[:2],
        )
        for name, status in statuses.items()
    }


def _doubt_descent(source: str, names: list[str], disks: Mapping[str, DiskReport]) -> Outvoted | Wait | None:
    """A member that should have followed one of the newest copy's generations, and never did, speaks against it.

    Either that member's disk is old, or the newest comes from a trial on copied disks. It takes a third to tell.
    """
    newest = disks[source]
    lapsed = [name for name, disk in disks.items() if _has_lapsed(name, disk, newest, newest.voters)]
    if not lapsed:
        return None
    against = [name for name in lapsed if UNNAMED not in disks[name].followed]
    if 2 * len(against) > len(names):
        # Backups outvote nothing before all are heard: a silent member may have the operator's word for the newest.
        is_early = len(disks) < len(names) and 2 * sum(not disks[name].is_put_back for name in against) <= len(names)
        return _wait_between_histories(names, disks) if is_early else Outvoted([source])
    backers = [name for name, disk in disks.items() if newest.lineage.token in (disk.lineage.token, *disk.followed)]
    return None if newest.watched or backers != [source] else _wait_between_histories(names, disks)


def _has_lapsed(name: str, disk: DiskReport, later: Copy, voters: Sequence[str] = ()) -> bool:
    """Whether the disk ends in an ancestor of the later copy, and lacks a generation that its member had to follow.

    Each voter of a generation has followed that one and the next. `voters` are those of the later copy's own.
    """
    tokens = later.lineage.tokens
    if not disk.rank or disk.lineage.token not in tokens[:-1] or tokens[-1] in disk.followed:
        return False
    reached = max(place for place, token in enumerate(tokens) if token in (disk.lineage.token, *disk.followed))
    return name in voters or any(name in each.voters for each in later.lineage.ancestors[reached:])


def _doubt_counts(source: str, names: list[str], disks: Mapping[str, DiskReport]) -> Outvoted | Wait | None:
    """A copy that is alone ahead of most members, by nothing but its count, may be of another cluster.

    If they all end at one write, it is that or has only writes that nobody acknowledged. Otherwise one may be old.
    A silent member may be one of them, whichever voters the doubted copy names.
    """
    newest = disks[source]
    others = [disk for name, disk in disks.items() if name != source and not _is_unused(disk)]
    guessed = [disk.rank for disk in others if is_guess(newest, disk)]
    is_backed = any(disk.rank == newest.rank or (disk.rank and not is_guess(newest, disk)) for disk in others)
    silent = len(names) - len(disks)
    if is_backed or newest.lineage.ancestors or not guessed or 2 * (len(guessed) + silent) <= len(names):
        return None
    is_outvoted = 2 * len(guessed) > len(names) and len({*guessed}) == 1
    return Outvoted([source]) if is_outvoted else _wait_between_histories(names, disks)


def _settle_fork(names: list[str], disks: Mapping[str, DiskReport]) -> Outvoted | Wait:
    """No copy holds all the others. One that lacks writes which most members hold is the bad disk, or they all are."""
    outvoted = set[str]()
    for winner in disks.values():
        rivals = [name for name, disk in disks.items() if not _holds(winner, disk)]
        side = [disk for name, disk in disks.items() if name not in rivals]
        for name in rivals:
            rival = disks[name]
            against = sum(not (_holds(rival, disk) or may_descend(rival, disk)) for disk in side)
            # Of two voters, one that has run ever since it served holds every write, unless a later cluster has opened.
            is_later = rival.watched or rival.lineage.ancestor(winner.lineage.token)
            is_known = winner.watched and len(winner.voters) == 2 and len(rivals) == 1 and not is_later
            if 2 * against > len(names) or is_known:
                outvoted.add(name)
    if outvoted:
        return Outvoted(sorted(outvoted))
    return _wait_between_histories(names, disks)


def _wait_between_histories(names: list[str], disks: Mapping[str, DiskReport]) -> Wait:
    copies = "; ".join(f"{name} has {describe(disks[name])}" for name in names if name in disks)
    silent = [name for name in names if name not in disks]
    return Wait(
        f"The disks hold different histories, and nothing proves which is right: {copies}. "
        + f"Start {' and '.join(silent)}, which may settle it. " * bool(silent)
        + "Stop each node whose disk is wrong, and start it on its right disk, or on an empty data_dir."
    )


def describe(disk: DiskReport) -> str:
    if disk.rank is None or disk.rank == VOUCHING:
        return "no copy that can be read"
    return f"{disk.keys} keys, from generation {disk.rank.generation} ({disk.lineage.token})"


def _holds(copy: Copy, disk: DiskReport) -> bool:
    """Whether the disk has shown nothing that the copy lacks."""
    return _is_unused(disk) or contains(copy, disk)


def may_clear(disk: DiskReport, successor: Copy) -> bool:
    """Only a copy that was read, and is proven to be in the one that replaces it."""
    return not (disk.damaged or disk.obstacle) and _holds(successor, disk)


def is_worth_keeping(name: str, disk: DiskReport, successor: Copy, serves: bool) -> bool:
    """Whether a copy that counts as contained could still be the right one: by a guess, or if a trial founds."""
    if not disk.keys or not may_clear(disk, successor):
        return False
    return is_guess(successor, disk) or (_has_lapsed(name, disk, successor) and not serves)


def _copies(names: list[str], disks: Mapping[str, DiskReport]) -> list[DiskReport]:
    return [disk for name in names if (disk := disks.get(name)) and disk.rank and disk.rank != VOUCHING]


def _are_restored(voters: list[str], disks: Mapping[str, DiskReport]) -> bool:
    """A voter that has run ever since it served shows that they are not, whatever their files look like."""
    theirs = {name: disks[name] for name in voters if name in disks}
    return may_be_old(theirs) and not any(disk.watched for disk in theirs.values())


def _enough_voters(voters: list[str], newest: DiskReport, disks: Mapping[str, DiskReport]) -> list[str]:
    """One may be silent if a write takes three. A later generation takes three too, who would have followed it."""
    heard = [name for name in voters if name in disks]
    is_spare = len(voters) - len(heard) <= newest.majority - 2 and voters == newest.voters
    return heard if is_spare and not any(map(_follows_another, disks.values())) else voters


def _speak_for_all(voters: list[str], disks: Mapping[str, DiskReport]) -> bool:
    """Whether the voters' disks are proof enough, so that no other member need be heard.

    They are if each has its copy. Of two voters, both hold every write, so one that is known not to be old will do.
    Of more, one may be blank or damaged, since no other is then old. None may have followed a later generation, whose
    voters could be any. A disk that vouches or cannot be opened need not be the bad one.
    """
    copies = _copies(voters, disks)
    bad = [disk for name in voters if (disk := disks.get(name)) and disk.rank is None and not disk.obstacle]
    if len(bad) == 1 and len(copies) == len(voters) - 1 >= 2:
        return not any(_follows_another(disk) or disk.is_put_back for disk in copies + bad)
    return len(copies) == len(voters) or (len(voters) == 2 and any(disk.watched for disk in copies))


def _follows_another(disk: DiskReport) -> bool:
    return any(token != disk.lineage.token for token in disk.followed)


def _is_unused(disk: DiskReport) -> bool:
    """Blank, or left by a first start that was cut short."""
    return disk.rank.generation == 1 and disk.keys == 0 if disk.rank else not (disk.damaged or disk.obstacle)


def quorum_is_gone(seats: list[Seat], owners: Mapping[str, str], peers: Mapping[str, Status]) -> bool:
    """Whether so many voters have left for good that no majority can form. Silence proves nothing.

    But a new cluster can do without one silent voter of four or more, so the old one does not wait for it.
    `owners` maps peer URLs to names. `seats` must have been read before `peers`.
    """
    voters = [seat for seat in seats if seat.votes]
    left = [seat for seat in voters if (peer := peers.get(owners.get(seat.peer_url, ""))) and peer.seat_id != seat.id]
    heard = {*peers, *(name for peer in peers.values() for name in peer.hears)}
    silent = sum(owners.get(seat.peer_url) not in heard for seat in voters)
    return bool(left) and 2 * (len(left) + (silent == 1 and len(voters) > 3)) >= len(voters)


def all_voters_know(seat: Seat, seats: list[Seat], owners: Mapping[str, str], peers: Mapping[str, Status]) -> bool:
    """A starting etcd asks any member which seat is its own. One that lagged would name the old one, with its vote."""
    knowing = {name for name, peer in peers.items() if seat in peer.seats}
    return all(owners.get(voter.peer_url) in knowing for voter in seats if voter.votes)


def may_remove(seat_id: int, seats: list[Seat], leaving: Set[int]) -> bool:
    """Two voters must be left even if every announced removal happens, or a write could be on one disk only."""
    staying = {seat.id for seat in seats if seat.votes} - leaving
    return seat_id not in staying or len(staying) > 2


def sponsors(name: str, own: DiskReport | None, peers: Mapping[str, Status]) -> list[str]:
    """Through whom a member may join, which clears its disk. It must first read that, to join a cluster that is new."""

    def is_invited(invitation: Invitation | None) -> bool:
        return bool(invitation and own and name in invitation.names and _holds(invitation, own))

    return [each for each, peer in peers.items() if peer.seats and (peer.serving or is_invited(peer.invitation))]


def away_s(
    before_s: Mapping[int, float],
    passed_s: float,
    seats: list[Seat],
    owners: Mapping[str, str],
    name: str,
    peers: Mapping[str, Status],
) -> dict[int, float]:
    """For how long nobody has heard each seat's owner in that seat, as far as the member `name` can tell.

    A member that another still hears is sound, and only a link is broken. One that hears no majority judges nobody.
    """
    voters = [owners.get(seat.peer_url) for seat in seats if seat.votes]
    if 2 * sum(voter == name or voter in peers for voter in voters) <= len(voters):
        return {}
    heard = {seat_id for peer in peers.values() for seat_id in [peer.seat_id, *peer.hears.values()]}
    away = [seat.id for seat in seats if owners.get(seat.peer_url) != name and seat.id not in heard]
    return {seat_id: before_s.get(seat_id, -passed_s) + passed_s for seat_id in away}


def patience_s(dead_after_s: float, seats: list[Seat], peers: Mapping[str, Status]) -> float:
    """How long a member may stay away. Nobody can join meanwhile, so each restart of another costs a voter.

    One that is waiting to join therefore cuts it short, unless that leaves too few voters to spare one.
    """
    is_in_the_way = any(peer.cluster and peer.seat_id is None for peer in peers.values())
    is_spare = sum(seat.votes for seat in seats) > 3
    return min(dead_after_s, _IN_THE_WAY_S) if is_in_the_way and is_spare else dead_after_s


def may_open(cluster: str, seats: list[Seat], followers: set[str], peers: Mapping[str, Status]) -> bool:
    """Whether a founder may let its new cluster serve.

    Writes must reach two disks, and everyone who was invited must have given up founding a rival.
    """
    following = {name for name, peer in peers.items() if peer.cluster == cluster}
    return sum(seat.votes for seat in seats) >= 2 and followers <= following


def has_rival(cluster: str, invitation: Invitation, peers: Mapping[str, Status]) -> bool:
    """Whether another member runs a cluster of its own, or has writes that the founder's copy lacks."""
    return any(
        (peer.seats and peer.cluster != cluster) or (peer.disk and not _holds(invitation, peer.disk))
        for peer in peers.values()
    )


def holds_up_a_joiner(
    own_sync_s: float, seats: list[Seat], owners: Mapping[str, str], peers: Mapping[str, Status]
) -> bool:
    """Whether nothing commits, and this member should stop so that the quick ones can open a new cluster.

    That needs every member, and only voters are invited. So the one that waits must still have its old seat.
    """
    voters = {owners.get(seat.peer_url) for seat in seats if seat.votes}
    is_awaited = any(name in voters and peer.cluster and peer.seat_id is None for name, peer in peers.items())
    is_stopped = len(peers) == len(owners) - 1 and not any(peer.commits for peer in peers.values())
    return own_sync_s > ELECTIONS_SYNC_S and is_awaited and is_stopped


def quicker_seat(own_sync_s: float, seats: list[Seat], peers: Mapping[str, Status]) -> int | None:
    """Who should lead instead. Every commit waits for the leader's disk, but only for the quicker follower's.

    A very slow member keeps the lead while the others are no majority. Another would not hear it in time, and resign.
    """
    others, voters = sum(peer.serving for peer in peers.values()), sum(seat.votes for seat in seats)
    if own_sync_s > ELECTIONS_SYNC_S and 2 * others <= voters:
        return None
    sound = (peer for peer in peers.values() if peer.serving and not peer.lags)
    quicker = [peer for peer in sound if peer.sync_s and 4 * peer.sync_s < own_sync_s]
    return min(quicker, key=lambda peer: peer.sync_s or 0).seat_id if quicker else None
