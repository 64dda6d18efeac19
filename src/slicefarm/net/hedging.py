"""Asking several peers for the same thing, so that a dead, paused or sick one costs a short wait and not a timeout.

Each transfer is *due* after twice the time that other peers usually take for its size. Then it also goes elsewhere,
and `Paths` hears how that race ended. Peers that are all slow must not get more work for it. So such a *hedge* is paid
for from a budget that answers refill. If the first path has a strike, the budget may go into debt.
"""

import asyncio
import copy
import math
import time
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Coroutine, Sequence
from contextvars import ContextVar, copy_context
from dataclasses import dataclass
from typing import Any, TypeVar

from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.loops import Bell
from slicefarm.net.paths import Paths
from slicefarm.net.rotation import Rotation

T = TypeVar("T")

_LOOK_AGAIN_S, _LEAST_DELAY_S = 0.1, 0.15
_SPARE_ATTEMPTS = 2
_FIRST_GUESS_BYTES_PER_S = 5e6
_MOST_HEDGES, _MOST_DEBT, _HEDGES_AN_ANSWER = 4.0, 12.0, 0.01
_DELAYS_BEYOND_THE_BUDGET, _WAIT_IN_DEBT_S = 4, 1.5
"""One at a time is then hedged on credit, since a stuck path brings no answers that would refill it."""
_OUTRUN, _MUCH_QUICKER, _OVERTAKEN_S = 3, 8, 0.7

ON_UPLOAD = ContextVar[Callable[[], None]]("on_upload", default=lambda: None)
"""A request calls it whenever more of its body has left."""


@dataclass(slots=True)
class _Attempt:
    peer: str
    machine: str
    size_bytes: int
    began_s: float
    moved_s: float
    is_trial: bool
    """Its path had a strike when it began."""
    took_s: float = math.inf

    def note_upload(self) -> None:
        self.moved_s = time.monotonic()


class Hedger:
    """For one kind of request. All kinds that use the same paths should share `paths`."""

    def __init__(
        self,
        paths: Paths | None = None,
        least_delay_s: float = _LEAST_DELAY_S,
        first_guess_bytes_per_s: float | None = _FIRST_GUESS_BYTES_PER_S,
        machine_of: Callable[[str], str] = lambda peer: peer,
        shares_a_link: bool = False,
        is_eager: bool = False,
        own_name: str | None = None,
    ) -> None:
        """If the ways to all peers share a link, a moving upload is left alone until another proves much quicker.

        One that `is_eager` is for requests that many others wait for. It asks again sooner. With no first guess,
        nothing is due until something has ended. A caller that is one of the peers is no measure for the others.
        """
        self.paths = paths or Paths()
        self.rotation = Rotation(self.paths.crowding)
        self._least_delay_s, self._first_guess_bytes_per_s = least_delay_s, first_guess_bytes_per_s
        self._machine_of, self._shares_a_link, self._own_name = machine_of, shares_a_link, own_name
        self._is_eager, self._usual_share, self._refusal_lasts_s = (True, 0.5, 1.0) if is_eager else (False, 0.9, 3.0)
        self._by_size: defaultdict[int, deque[_Attempt]] = defaultdict(lambda: deque(maxlen=64))
        self._latest: dict[str, _Attempt] = {}
        """Of those that were answered."""
        self._refuses_until: dict[str, float] = {}
        self._hedges_left, self._hedged_s = _MOST_HEDGES, -math.inf

    def with_own_budget(self) -> "Hedger":
        """The two go on sharing all that they learn."""
        return copy.copy(self)

    def suspects(self, peer: str) -> bool:
        return self.paths.comes_last(peer) or self._refuses_until.get(peer, 0) > time.monotonic()

    def best_first(self, peers: Collection[str]) -> list[str]:
        """In the order of their turns, and the suspects last."""
        return sorted(self.rotation.order(peers), key=lambda peer: (self.paths.is_down(peer), self.suspects(peer)))

    def delay_s(self, size_bytes: int, peer: str | None = None, is_trial: bool = False) -> float:
        """When a request to that peer is due. A trial must tell a sick path from one that is only twice as slow."""
        is_struck = peer is not None and self.paths.strikes(peer)
        least_s = min(self._least_delay_s, _LEAST_DELAY_S) if is_struck else self._least_delay_s
        enough = 4 if self._first_guess_bytes_per_s else 1
        for doublings in (0, 1, -1, 2):
            if len(alike := self._by_size[size_bytes.bit_length() + doublings]) >= enough:
                others_s = [each.took_s for each in alike if each.peer != peer]
                times_s = sorted(others_s if len(others_s) >= enough else [each.took_s for each in alike])
                usual_s = times_s[int(len(times_s) * (0.5 if is_trial else self._usual_share))]
                return max(least_s, (4 if is_trial else 2) * usual_s * 2.0 ** max(0, -doublings))
        rate = self._first_guess_bytes_per_s or (_FIRST_GUESS_BYTES_PER_S if is_struck else None)
        return least_s + min(least_s, _LEAST_DELAY_S) + size_bytes / rate if rate else math.inf

    async def ask(
        self,
        peers: Sequence[str],
        attempt: Callable[[str], Coroutine[Any, Any, T]],
        size_bytes: int,
        need: int = 1,
        patience_s: float = math.inf,
        domain_of: Callable[[str], str] | None = None,
    ) -> dict[str, T]:
        """Returns the first `need` answers by peer, each from another machine, going through `peers` in order.

        A 503 moves on to the next peer at once, and any other `Problem` is raised. Lateness adds an attempt beside the
        running ones. Raises a 503 once too few peers are left; but while a late one is still being waited for, those
        that refused are asked again now and then. After `patience_s` they are not, since late ones may take turns.

        `domain_of` says what counts as a machine this time. Either is asked only now, since its answers may change.
        """
        machine_of = dict(zip(peers, map(domain_of or self._machine_of, peers), strict=True)).__getitem__
        untried, answers, answered = list(peers), dict[str, T](), dict[str, _Attempt]()
        running: dict[asyncio.Task[T], _Attempt] = {}
        refused, refused_at, patient_until = list[str](), 0.0, time.monotonic() + patience_s
        failure, bell = None, Bell()
        try:
            while (missing := need - len(answers)) > 0:
                untried = [peer for peer in untried if machine_of(peer) not in answered] if answered else untried
                awaited = [each for each in running.values() if each.machine not in answered]
                if len({each.machine for each in awaited}.union(map(machine_of, untried))) < missing:
                    raise failure or unavailable("Too few nodes are left to ask.")
                if refused and not untried:
                    again_s = refused_at + min(self.delay_s(size_bytes), self._refusal_lasts_s)
                    if again_s < time.monotonic() < patient_until:
                        untried, refused = [peer for peer in refused if machine_of(peer) not in answered], []
                while (peer := self._next(untried, awaited, missing, machine_of)) is not None:
                    untried.remove(peer)
                    now_s, is_trial = time.monotonic(), self.paths.strikes(peer) > 0
                    awaited.append(begun := _Attempt(peer, machine_of(peer), size_bytes, now_s, now_s, is_trial))
                    (context := copy_context()).run(ON_UPLOAD.set, begun.note_upload)
                    running[task := asyncio.create_task(attempt(peer), context=context)] = begun
                    task.add_done_callback(lambda _: bell.ring())
                    self.rotation.begin(peer)
                    self.paths.under_way[peer] += 1
                await bell.wait(_LOOK_AGAIN_S / (1 + self._is_eager))
                for task in [task for task in running if task.done()]:
                    self._end(ended := running.pop(task))
                    try:
                        answer = task.result()
                    except Problem as problem:
                        if problem.status != 503:
                            raise
                        failure, refused_at = problem, time.monotonic()
                        refused.append(ended.peer)
                        self._refuses_until[ended.peer] = refused_at + self._refusal_lasts_s
                        if isinstance(problem.__cause__, TimeoutError):
                            self.paths.strike(ended.peer, ended.began_s, size_bytes)
                    else:
                        if ended.machine not in answered and len(answers) < need:
                            answers[ended.peer], answered[ended.machine] = answer, ended
                        self._learn(ended)
            for each in running.values():
                self._judge(each, winner=max(answered.values(), key=lambda it: it.began_s))
            return answers
        finally:
            for task, each in running.items():
                task.cancel()
                self._end(each)
            if running:
                await asyncio.gather(*running, return_exceptions=True)

    def _next(
        self, untried: Sequence[str], running: Sequence[_Attempt], missing: int, machine_of: Callable[[str], str]
    ) -> str | None:
        """Whom to ask now. Lateness may be the machine's, so a late peer's neighbours come after other machines."""
        if not (untried and running):
            return next(iter(untried), None)
        lateness = [(each, self._lateness(each)) for each in running]
        fresh = {each.machine for each, delays in lateness if delays < 1}
        if len(fresh) >= missing and not any(self.paths.is_down(each.peer) for each in running):
            return None
        asked = [each.machine for each in running]
        choices = [peer for peer in untried if machine_of(peer) not in fresh]
        peer = min(choices, key=lambda peer: asked.count(machine_of(peer)), default=None)
        return peer if peer is not None and self._may_add(lateness, peer, machine_of(peer), missing) else None

    def _lateness(self, attempt: _Attempt) -> float:
        """How many times its delay it has waited, or 0 while that cannot be 1."""
        waited_s = took_s = (now_s := time.monotonic()) - attempt.began_s
        if took_s < min(self._least_delay_s, _LEAST_DELAY_S):
            return 0
        overtaking_s = self._overtaking_s(attempt)
        if self._shares_a_link and not self.paths.strikes(attempt.peer) and took_s < _MUCH_QUICKER * overtaking_s:
            waited_s = now_s - attempt.moved_s
        delay_s = self.delay_s(attempt.size_bytes, attempt.peer, attempt.is_trial)
        # What is usual may be from a time when all paths were held up.
        if attempt.size_bytes and not self._has_since_completed(attempt):
            delay_s = min(delay_s, max(min(self._least_delay_s, _OVERTAKEN_S), _MUCH_QUICKER * overtaking_s))
        return waited_s / delay_s

    def _overtaking_s(self, attempt: _Attempt) -> float:
        """The least that so many bytes have just taken to another peer, in a transfer that began after this one."""
        others = (it for it in self._latest.values() if it.peer not in (attempt.peer, self._own_name))
        later = (it for it in others if it.began_s > attempt.began_s)
        return min((it.took_s * attempt.size_bytes / max(1, it.size_bytes) for it in later), default=math.inf)

    def _has_since_completed(self, attempt: _Attempt) -> bool:
        """Whether its path has done as much in a later transfer. Then only this one straggles."""
        latest = self._latest.get(attempt.peer)
        return bool(latest and latest.began_s > attempt.began_s and 2 * latest.size_bytes >= attempt.size_bytes)

    def _may_add(self, lateness: Sequence[tuple[_Attempt, float]], next_peer: str, machine: str, missing: int) -> bool:
        """Takes from the budget, if the further attempt is a hedge."""
        if len(lateness) >= missing + _SPARE_ATTEMPTS:
            return False
        paths = self.paths

        def is_given_up(peer: str, delays: float) -> bool:
            is_worse = delays >= 1 and paths.is_worse(peer, next_peer)
            return (is_worse or paths.is_down(peer)) and not paths.is_down(next_peer)

        alive = {each.machine: delays for each, delays in lateness if not is_given_up(each.peer, delays)}
        if len(alive) < missing and machine not in alive:
            self._spend(any(not paths.is_down(each.peer) for each, _ in lateness if each.machine not in alive))
            return True
        # Each spare attempt doubles the wait, so that a slow network is not made slower.
        needed = 2.0 ** (len(lateness) - missing)
        if self._hedges_left < 1:
            needed *= _DELAYS_BEYOND_THE_BUDGET
            first, delays = max(lateness, key=lambda each: each[1])
            waited_s, since_s = time.monotonic() - first.began_s, time.monotonic() - self._hedged_s
            # One that has long been overtaken needs no turn. Others have shown that there is room.
            is_left_behind = waited_s > max(_WAIT_IN_DEBT_S, _MUCH_QUICKER * self._overtaking_s(first))
            has_turn = delays * since_s >= needed * waited_s and (self._hedges_left >= 0 or waited_s >= _WAIT_IN_DEBT_S)
            if not (has_turn or is_left_behind):
                return False
        elif self._is_eager:  # The fewer are left, the more it keeps them for the worst stragglers.
            needed *= math.sqrt(_MOST_HEDGES / self._hedges_left)
        if sum(delays < needed for delays in alive.values()) >= missing:
            return False
        self._spend(1)
        self._hedged_s = time.monotonic()
        return True

    def _spend(self, hedges: int) -> None:
        self._hedges_left = max(-_MOST_DEBT, self._hedges_left - hedges)

    def _end(self, attempt: _Attempt) -> None:
        attempt.took_s = time.monotonic() - attempt.began_s
        self.rotation.end(attempt.peer)
        self.paths.under_way[attempt.peer] -= 1

    def _learn(self, answered: _Attempt) -> None:
        peer, size_bytes = answered.peer, answered.size_bytes
        if self.paths.strikes(peer) and answered.took_s < self.delay_s(size_bytes, peer, is_trial=True):
            self.paths.ended_in_time(peer, size_bytes)
        self._latest[peer] = answered
        self.rotation.learn(peer, size_bytes, answered.took_s)
        if peer != self._own_name:
            self._by_size[size_bytes.bit_length()].append(answered)
            self._hedges_left = min(_MOST_HEDGES, self._hedges_left + _HEDGES_AN_ANSWER)

    def _judge(self, loser: _Attempt, winner: _Attempt) -> None:
        if (took_s := time.monotonic() - loser.began_s) <= _OUTRUN * winner.took_s or loser.began_s >= winner.began_s:
            return
        self.rotation.learn(loser.peer, loser.size_bytes, took_s)
        if not self._has_since_completed(loser):
            self.paths.strike(loser.peer, loser.began_s, loser.size_bytes)
