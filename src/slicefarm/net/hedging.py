"""Asking several peers for the same thing, so that a dead or paused one costs a short wait and not a timeout.

Peers that are all slow must not get more work for it. So a second attempt beside one at a peer that is not known to be
down is paid for from a retry budget, which only answers refill.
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
from slicefarm.net.rotation import Rotation

T = TypeVar("T")

_AVOID_S, _AVOID_AGAIN_S = 3.0, 10.0
_LOOK_AGAIN_S = 0.1
_SPARE_ATTEMPTS = 2
_FIRST_GUESS_BYTES_PER_S = 5e6
_MOST_HEDGES, _HEDGES_AN_ANSWER = 4.0, 0.01
_DELAYS_BEYOND_THE_BUDGET = 8
"""After so long a peer counts as stopped, which the leader cannot see if only the path to it is cut."""
_MUCH_QUICKER = 8

ON_UPLOAD = ContextVar[Callable[[], None]]("on_upload", default=lambda: None)
"""A request calls it whenever more of its body has left."""


@dataclass(slots=True)
class _Attempt:
    peer: str
    machine: str
    began_s: float
    moved_s: float

    def note_upload(self) -> None:
        self.moved_s = time.monotonic()


class Hedger:
    """Learns how long one kind of request takes, which peers are slow at it, and which let it down lately."""

    def __init__(
        self,
        least_delay_s: float = 0.15,
        is_down: Callable[[str], bool] = lambda _: False,
        first_guess_bytes_per_s: float = _FIRST_GUESS_BYTES_PER_S,
        crowding: Callable[[str], float] = lambda _: 1,
        machine_of: Callable[[str], str] = lambda peer: peer,
        shares_a_link: bool = False,
        is_eager: bool = False,
    ) -> None:
        """If the ways to all peers share a link, a moving upload is left alone until another proves much quicker.

        One that `is_eager` is for requests that many others wait for. It asks again sooner, and more often.
        """
        self._shares_a_link = shares_a_link
        self._usual_share, self._hedges_an_answer = (0.75, 0.025) if is_eager else (0.9, _HEDGES_AN_ANSWER)
        self._latest: dict[str, tuple[float, float]] = {}
        """By peer, when its last answered attempt began, and its bytes a second."""
        self._least_delay_s, self._is_down, self._rotation = least_delay_s, is_down, Rotation(crowding)
        self._first_guess_bytes_per_s, self._machine_of = first_guess_bytes_per_s, machine_of
        self._durations_by_size: defaultdict[int, deque[float]] = defaultdict(lambda: deque(maxlen=64))
        self._avoided_until: dict[str, float] = {}
        self._hedges_left = _MOST_HEDGES

    def with_own_budget(self) -> "Hedger":
        """The two go on sharing all that they learn."""
        return copy.copy(self)

    def suspects(self, peer: str) -> bool:
        return self._is_down(peer) or self._avoided_until.get(peer, 0) > time.monotonic()

    def best_first(self, peers: Collection[str]) -> list[str]:
        """In the order of their turns, and the suspects last."""
        return sorted(self._rotation.order(peers), key=self.suspects)

    def delay_s(self, size_bytes: int) -> float:
        """How long to wait before asking another peer: twice what most requests of about this size took."""
        for doublings in (0, 1, -1, 2):
            if len(durations := sorted(self._durations_by_size[size_bytes.bit_length() + doublings])) >= 4:
                usual_s = durations[int(len(durations) * self._usual_share)]
                return max(self._least_delay_s, 2 * usual_s * 2 ** max(0, -doublings))
        return 2 * self._least_delay_s + size_bytes / self._first_guess_bytes_per_s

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

        A 503 moves on to the next peer at once, and any other `Problem` is raised. Silence adds an attempt beside the
        running ones. Raises a 503 once too few peers are left; but while a silent one is still being waited for, those
        that refused are asked again now and then. After `patience_s` they are not, since silent ones may take turns.

        `domain_of` says what counts as a machine this time. Either is asked only now, since its answers may change.
        """
        machine_of = dict(zip(peers, map(domain_of or self._machine_of, peers), strict=True)).__getitem__
        untried, answers, answered = list(peers), dict[str, T](), set[str]()
        running: dict[asyncio.Task[T], _Attempt] = {}
        refused, refused_at, patient_until = list[str](), 0.0, time.monotonic() + patience_s
        failure, bell = None, Bell()
        delay_s, answered_attempt_began = self.delay_s(size_bytes), 0.0
        try:
            while (missing := need - len(answers)) > 0:
                untried = [peer for peer in untried if machine_of(peer) not in answered] if answered else untried
                awaited = [each for each in running.values() if each.machine not in answered]
                if len({each.machine for each in awaited}.union(map(machine_of, untried))) < missing:
                    raise failure or unavailable("Too few nodes are left to ask.")
                if not untried and refused_at + delay_s < time.monotonic() < patient_until:
                    untried, refused = [peer for peer in refused if machine_of(peer) not in answered], []
                while (peer := self._next(untried, awaited, missing, delay_s, size_bytes, machine_of)) is not None:
                    untried.remove(peer)
                    awaited.append(begun := _Attempt(peer, machine_of(peer), now_s := time.monotonic(), now_s))
                    (context := copy_context()).run(ON_UPLOAD.set, begun.note_upload)
                    running[task := asyncio.create_task(attempt(peer), context=context)] = begun
                    task.add_done_callback(lambda _: bell.ring())
                    self._rotation.begin(peer)
                await bell.wait(_LOOK_AGAIN_S)
                for task in [task for task in running if task.done()]:
                    self._rotation.end(peer := (ended := running.pop(task)).peer)
                    try:
                        answer = task.result()
                    except Problem as problem:
                        if problem.status != 503:
                            raise
                        failure, refused_at = problem, time.monotonic()
                        refused.append(peer)
                        self._avoid(peer, _AVOID_S)
                    else:
                        if ended.machine not in answered and len(answers) < need:
                            answers[peer] = answer
                            answered.add(ended.machine)
                        self._learn(peer, size_bytes, ended.began_s)
                        answered_attempt_began = max(answered_attempt_began, ended.began_s)
            for each in running.values():
                if each.began_s < answered_attempt_began:
                    answered_s = self._latest.get(each.peer, (0, 0))[0]
                    had_its_chance = answered_s < self._avoided_until.get(each.peer, 0) < each.began_s
                    self._avoid(each.peer, _AVOID_AGAIN_S if had_its_chance else _AVOID_S)
            return answers
        finally:
            for task, each in running.items():
                task.cancel()
                self._rotation.end(each.peer)
            if running:
                await asyncio.gather(*running, return_exceptions=True)

    def _next(
        self,
        untried: Sequence[str],
        running: Sequence[_Attempt],
        missing: int,
        delay_s: float,
        size_bytes: int,
        machine_of: Callable[[str], str],
    ) -> str | None:
        """Whom to ask now. Silence may be the machine's, so a silent peer's neighbours come after other machines."""
        if not (untried and running):
            return next(iter(untried), None)
        waits_s = [(each, self._waited_s(each, size_bytes)) for each in running]
        fresh = {each.machine for each, waited_s in waits_s if waited_s < delay_s}
        if len(fresh) >= missing and not any(self._is_down(each.peer) for each in running):
            return None
        asked = [each.machine for each in running]
        choices = [peer for peer in untried if machine_of(peer) not in fresh]
        peer = min(choices, key=lambda peer: asked.count(machine_of(peer)), default=None)
        return peer if peer is not None and self._may_add(waits_s, peer, machine_of(peer), missing, delay_s) else None

    def _waited_s(self, attempt: _Attempt, size_bytes: int) -> float:
        took_s = (now_s := time.monotonic()) - attempt.began_s
        if not self._shares_a_link or any(
            peer != attempt.peer and began_s > attempt.began_s and bytes_per_s * took_s > _MUCH_QUICKER * size_bytes
            for peer, (began_s, bytes_per_s) in self._latest.items()
        ):
            return took_s
        return now_s - attempt.moved_s

    def _may_add(
        self, waits_s: Sequence[tuple[_Attempt, float]], next_peer: str, machine: str, missing: int, delay_s: float
    ) -> bool:
        """Takes from the budget, if the further attempt is a hedge."""
        if len(waits_s) >= missing + _SPARE_ATTEMPTS:
            return False
        alive = {  # By each machine's last attempt.
            each.machine: waited_s
            for each, waited_s in waits_s
            if self._is_down(next_peer) or not self._is_down(each.peer)
        }
        if len(alive) < missing and machine not in alive:
            return True
        # Each spare attempt doubles the wait, so that a slow network is not made slower.
        delay_s *= 2 ** (len(waits_s) - missing) * (1 if self._hedges_left >= 1 else _DELAYS_BEYOND_THE_BUDGET)
        if sum(waited_s < delay_s for waited_s in alive.values()) >= missing:
            return False
        self._hedges_left = max(0, self._hedges_left - 1)
        return True

    def _learn(self, peer: str, size_bytes: int, began_s: float) -> None:
        took_s = time.monotonic() - began_s
        self._latest[peer] = began_s, size_bytes / (took_s or math.inf)
        self._hedges_left = min(_MOST_HEDGES, self._hedges_left + self._hedges_an_answer)
        self._durations_by_size[size_bytes.bit_length()].append(took_s)
        self._rotation.learn(peer, size_bytes, took_s)

    def _avoid(self, peer: str, for_s: float) -> None:
        self._avoided_until[peer] = time.monotonic() + for_s
