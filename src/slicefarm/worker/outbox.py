"""Results on their way to the leader."""

import asyncio

import msgspec

from slicefarm.model.messages.work import Result
from slicefarm.model.messages.workers import results_gap_s
from slicefarm.net.leader import LeaderClient
from slicefarm.net.loops import Bell
from slicefarm.net.rpc import take_call

_PUT_OFF_S = 1.0


class Outbox:
    def __init__(self, leader: LeaderClient, news: Bell) -> None:
        self._leader, self._news = leader, news
        self._results: list[msgspec.Raw] = []
        """Encoded, which takes a twentieth of the memory if they name thousands of left-out frames."""
        self.unanswered = 0
        """How many are waiting, on their way or put off."""

    def add(self, result: Result) -> None:
        self._results.append(msgspec.Raw(msgspec.msgpack.encode(result)))
        self.unanswered += 1

    def next_call(self) -> list[msgspec.Raw] | None:
        return take_call(self._results) or None

    async def report(self, results: list[msgspec.Raw]) -> None:
        has_backlog = bool(self._results)
        if put_off := [results[place] for place in await self._leader.call("/results", results, list[int])]:
            asyncio.get_running_loop().call_later(_PUT_OFF_S, self._report_again, put_off)
        self.unanswered -= len(results) - len(put_off)
        await asyncio.sleep(0 if has_backlog else results_gap_s(self._leader.hold_s))

    def _report_again(self, results: list[msgspec.Raw]) -> None:
        self._results += results
        self._news.ring()
