"""The last report of a worker that has died, which its witness sends for it."""

import asyncio
import contextlib

import msgspec
from msgspec.structs import replace

from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem
from slicefarm.model.messages.work import Failure, Task
from slicefarm.model.messages.workers import WorkerOrders, WorkerReport
from slicefarm.model.nodes import Placement
from slicefarm.net.calls import node_session
from slicefarm.net.leader import LeaderClient

_TIMEOUT_S = 5.0
"""A takeover is over by then."""


class LastWords(msgspec.Struct, frozen=True):
    config: ClusterConfig
    zone: Placement
    report: WorkerReport
    """From its start."""


def testify(last_words: bytes, suspect: tuple[str, int] | None, cause: str, killed_for_memory: bool) -> None:
    """It counts against all the suspect's rows, so that they need not each kill three workers."""
    words = msgspec.msgpack.decode(last_words, type=LastWords)
    tasks = [Task(suspect[0], 0, suspect[1])] if suspect else []
    failures = [Failure(task, cause, words.report.boot, killed_for_memory) for task in tasks]
    with contextlib.suppress(TimeoutError, Problem):
        asyncio.run(_send(words, replace(words.report, failures=failures, leaving=True, has_crashed=not suspect)))


async def _send(words: LastWords, report: WorkerReport) -> None:
    async with (
        asyncio.timeout(_TIMEOUT_S),
        node_session(words.config) as session,
        contextlib.aclosing(LeaderClient(session, words.config, words.zone)) as leader,
    ):
        await leader.call("/workers", report, WorkerOrders)
