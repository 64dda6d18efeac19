"""Which peers a node can call. The leader sees only its own way to each, so nodes tell it theirs."""

import asyncio
import logging
import math
import random
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable

from slicefarm.model.errors import Problem
from slicefarm.model.membership import Membership
from slicefarm.net.complaints import Complaints
from slicefarm.net.following import keep_one_for_each
from slicefarm.net.loops import Bell
from slicefarm.net.pool import KEEP_IDLE_S

GREET_EVERY_S = KEEP_IDLE_S * 2 / 3
_GREET_AGAIN_S, _WHILE_DOWN_S, _FAILING_S = 0.9, 0.18, 1.5
_MANY, _SOME = 32, 8
_OVERDUE_S, GREETING_S = 0.5, 2.0
PADDING = bytes(2048)
"""A greeting has it, since a broken path may pass only small packets."""


class Greeter:
    def __init__(
        self,
        peers: Iterable[str],
        greet: Callable[[str], Awaitable[object]],
        is_down: Callable[[str], bool] = lambda _: False,
    ) -> None:
        self.reached = set(peers)
        """All but those that keep failing their greetings, although they are not known to be down."""
        self.unreached = set[str]()
        """Those that have let a greeting time out, until they next answer. A refusal costs no time."""
        self._greet, self._is_down, self._complaints = greet, is_down, Complaints(logging.getLogger(__name__))
        self._answered_s: dict[str, float] = {}
        self._left_to_others = frozenset[str]()
        self._look_now = Bell()
        self._phase_s = random.random()
        """All peers are looked at in the same moment, since waking costs an idle node more than looking does."""

    @property
    def answering(self) -> frozenset[str]:
        """Those that have answered since they last failed a greeting, or were down, and those that it leaves out."""
        for peer in list(filter(self._is_down, self._answered_s)):
            del self._answered_s[peer]
            self._look_now.ring()
        return self._left_to_others.union(self._answered_s)

    def answered(self, peer: str) -> None:
        self._answered_s[peer] = time.monotonic()
        self.unreached.discard(peer)

    def expect_answer(self, peer: str) -> asyncio.TimerHandle:
        """Cancel this once the answer has come."""
        return asyncio.get_running_loop().call_later(_OVERDUE_S, self.doubt, peer, time.monotonic() + _OVERDUE_S / 2)

    def doubt(self, peer: str, unless_since_s: float = math.inf) -> None:
        """A request has had no answer. So it is greeted now, unless it has answered since then."""
        if -math.inf < self._answered_s.get(peer, math.inf) < unless_since_s:
            self._answered_s[peer] = -math.inf
            self._look_now.ring()

    async def keep_greeting(
        self, members: Membership, peers: Callable[[], Iterable[str]], every_s: float = GREET_EVERY_S
    ) -> None:
        """Each of these, once it has answered nothing for so long."""
        await keep_one_for_each(
            members, peers, lambda peer: self._keep_greeting(peer, every_s * random.uniform(0.8, 1))
        )

    async def keep_greeting_some(self, members: Membership, peers: Callable[[], Iterable[str]]) -> None:
        """For one of a crowd. If the peers are many too, it greets only a few, and leaves the rest to the others."""
        draws = defaultdict[str, float](random.random)

        def some() -> list[str]:
            drawn = sorted(peers(), key=draws.__getitem__)
            count = _SOME if len(drawn) > _MANY else len(drawn)
            self._left_to_others = frozenset(drawn[count:])
            self.reached |= self._left_to_others
            return drawn[:count]

        await self.keep_greeting(members, some)

    async def _keep_greeting(self, peer: str, every_s: float) -> None:
        """One failure proves nothing, since either side may have been paused or restarted."""
        failing_since_s, failure = math.inf, ""
        self.reached.add(peer)

        def is_due() -> bool:
            return not self._is_down(peer) and self._answered_s.get(peer, -math.inf) < began_s - every_s

        while True:
            began_s = time.monotonic()
            try:
                if is_due():
                    await self._greet(peer)
                    self.answered(peer)
            except Problem as problem:
                failure = problem.detail
                if isinstance(problem.__cause__, TimeoutError) and is_due():
                    self.unreached.add(peer)
            if (is_down := self._is_down(peer)) or is_due():
                self._answered_s.pop(peer, None)
            if not is_due():
                failing_since_s = math.inf
                self.reached.add(peer)
            elif began_s - (failing_since_s := min(failing_since_s, began_s)) > _FAILING_S:
                self.reached.discard(peer)
                self._complaints.add(f"Cannot reach {peer}", failure)
            round_s = _WHILE_DOWN_S if is_down else _GREET_AGAIN_S
            soonest_s = max((now_s := time.monotonic()) + round_s / 2, self._answered_s.get(peer, -math.inf) + every_s)
            await self._look_now.wait(soonest_s - now_s + (self._phase_s - soonest_s) % round_s)
