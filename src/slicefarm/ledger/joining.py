"""Joining a cluster. A node stamps its folder only once it has joined, so until then its earlier release can go on."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import msgspec

from slicefarm.ledger.client import Ledger
from slicefarm.ledger.formats import read_stamp, stamp_folder
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import LedgerNode
from slicefarm.model.records import LOSS_KEY
from slicefarm.model.versions import KNOWN
from slicefarm.net.calls import greet, node_session
from slicefarm.net.complaints import Complaints
from slicefarm.net.handshake import Handshake, IncompatibleError

log = logging.getLogger(__name__)

VERSION_KEY = "version"
_AGAIN_S, _GREETING_S, _BRIEF_WAIT_S = 0.05, 0.5, 2.0


async def raise_version(ledger: Ledger, version: int) -> int:
    """Returns the cluster version, which is never lowered."""
    found = None
    while found is None or _decoded(found) < version:
        found = await _swap(ledger, found, version)
    return _decoded(found)


async def join(ledger: Ledger, handshake: Handshake, folder: Path, is_coordinator: bool) -> None:
    """Returns once the ledger has told a store or a coordinator the cluster version, or raises if it cannot work at it.

    The first coordinator gives a ledger that has no version its own newest, since no earlier release has used it.
    One that has accepted a loss may be from before an upgrade was finalised, so the folders' stamps then count too.
    If it has no version, it begins with the oldest, and the leader raises that to what any node has stamped.
    """
    span, stamp = handshake.offer.span, 0
    with contextlib.suppress(OSError):
        stamp = await asyncio.to_thread(read_stamp, folder)
    while True:
        with contextlib.suppress(Problem):  # The ledger's client logs what lasts.
            values = (await ledger.transact(read=[VERSION_KEY, LOSS_KEY])).values
            stamped = stamp if LOSS_KEY in values and stamp >= span.oldest else 0
            if not (found := values.get(VERSION_KEY)) and is_coordinator:
                found = await _swap(ledger, None, (stamped or span.oldest) if LOSS_KEY in values else span.newest)
            break
        await asyncio.sleep(_AGAIN_S)
    if found is None:
        handshake.learn(stamped)
        return
    if not span.oldest <= (version := _decoded(found)) <= span.newest:
        remedy = "Upgrade slicefarm" if version > span.newest else "Finalise the upgrade to the release before it first"
        detail = f"The cluster has version {version}, and {handshake.offer.release} needs {span}. {remedy}."
        raise IncompatibleError(503, "unavailable", detail)
    handshake.learn(max(version, stamped))


async def keep_recorded(ledger: Ledger, handshake: Handshake, on_version: Callable[[int], None]) -> NoReturn:
    """For a leader, which may hear from another node of a version that the ledger has lost."""
    while True:
        on_version(handshake.version)
        in_force = handshake.offer.in_force
        with contextlib.suppress(Problem):  # The stamps still have it.
            if in_force:
                await raise_version(ledger, in_force)
        while handshake.offer.in_force == in_force:
            await handshake.raised.wait()


async def keep_stamped(folder: Path, handshake: Handshake) -> NoReturn:
    """For a node that has joined. Its folder's format follows the cluster version."""
    while True:
        await asyncio.to_thread(stamp_folder, folder, version := handshake.version)
        while handshake.version == version:
            await handshake.raised.wait()


async def wait_for_company(config: ClusterConfig, member: LedgerNode, coordinator_called: asyncio.Event) -> None:
    """A ledger member writes to its folder as it starts. So it first waits until it could serve with this release.

    An etcd member needs a majority for that, and SQLite a coordinator. A new folder waits only if it is refused.
    """
    is_old = False
    with contextlib.suppress(OSError):
        is_old = 0 < read_stamp(Path(member.data_dir)) < KNOWN.oldest
        if read_stamp(Path(member.data_dir)) >= KNOWN.oldest:
            return
    if config.uses_etcd:
        await _wait_for_majority(config, is_old)
    elif is_old:
        log.info("Leaving this folder as it is until a coordinator of this release calls.")
        await coordinator_called.wait()


async def _wait_for_majority(config: ClusterConfig, is_old: bool) -> None:
    now, complaints = asyncio.get_running_loop().time, Complaints(log)
    began = now()
    async with node_session(config) as session:
        while True:
            greetings = (greet(session, member.url, _GREETING_S) for member in config.ledgers)
            answers = await asyncio.gather(*greetings, return_exceptions=True)
            lacking = [
                it.name for it, answer in zip(config.ledgers, answers, strict=True) if isinstance(answer, Exception)
            ]
            is_refused = any(isinstance(answer, IncompatibleError) for answer in answers)
            if 2 * len(lacking) < len(answers) or not (is_old or is_refused):
                return
            if now() - began > _BRIEF_WAIT_S:
                complaints.add("Leaving this folder as it is until most members run this release", f"not {lacking[0]}")
            await asyncio.sleep(_AGAIN_S)


async def _swap(ledger: Ledger, expected: bytes | None, version: int) -> bytes:
    put = {VERSION_KEY: msgspec.msgpack.encode(version)}
    return (await ledger.transact(expect={VERSION_KEY: expected}, put=put, read=[VERSION_KEY])).values[VERSION_KEY]


def _decoded(value: bytes) -> int:
    return msgspec.msgpack.decode(value, type=int)
