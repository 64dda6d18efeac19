"""Monitoring tomoscan's variables."""

import contextlib
import functools
import logging
import math
import time
from collections.abc import Callable
from typing import Any

from p4p import Value
from p4p.client.raw import Cancelled

from slicefarm.bridges.pva import updates
from slicefarm.bridges.pva.plan import RESOLUTION
from slicefarm.bridges.pva.timeline import Span, Timeline

log = logging.getLogger(__name__)

_QUEUED_CHANGES = 64
_ASK_EVERY_S = 0.05
_POSTING_S = 0.02
"""An IOC may answer a question before it has posted a change that is this recent."""
_RECONNECTION_S = 15.0
"""For this long, a lost channel is taken for a stalled one: frames wait for its word. The library may need 11 s."""


class Tomoscan:
    """Silence could be a stalled link, so it is asked all the time: changes come ahead of an answer."""

    def __init__(self, channels: dict[str, str], timeline: Timeline, follows_motor: bool = True) -> None:
        self._channels, self._timeline, self._follows_motor = channels, timeline, follows_motor
        self._motor: object = None
        self._subscriptions: dict[str, Any] = {}
        self._stamps: dict[str, float | None] = {}
        self._lost_s: dict[str, float] = {}
        """Since when each channel has been lost, until it returns or is given up."""
        self._question: Any = None
        self._asked_s = self._answered_s = self.heard_until_s = time.monotonic()

    @property
    def is_lost(self) -> bool:
        """It may have started a scan of which the timeline knows nothing."""
        return "StartScan" in self._lost_s

    @property
    def started_s(self) -> float | None:
        """When `StartScan` was last written, by its IOC's clock."""
        return self._stamps.get("StartScan")

    def subscribe(self, context: Any, stack: contextlib.ExitStack, wake: Callable[[], object]) -> None:
        self._context, self._wake, self._stack = context, wake, stack
        for name in self._channels:
            self._monitor(name)
        stack.callback(lambda: self._question and self._question.close())

    def _monitor(self, name: str) -> None:
        monitor = self._context.monitor(self._channels[name], self._wake, f"record[queueSize={_QUEUED_CHANGES}]field()")
        self._subscriptions[name] = self._stack.enter_context(monitor)

    def read(self) -> None:
        if self._follows_motor and self._motor and "MCSPVPrefix" in self._stamps:
            self._channels[RESOLUTION], self._follows_motor = f"{self._motor}.MRES", False
            log.info("Looking for the motor's resolution at %s.", self._channels[RESOLUTION])
            self._monitor(RESOLUTION)
        now_s, was_in_touch = time.monotonic(), self._timeline.is_in_touch
        answered_s = self._answered_s if was_in_touch else now_s
        for name, subscription in self._subscriptions.items():
            while (update := subscription.pop()) is not None:
                span = Span(self.heard_until_s, time.monotonic())
                if not isinstance(update, Exception):
                    self._hear(name, _plain(update.get("value")), span, updates.stamp_s(update))
                elif name in self._stamps and name not in {*self._lost_s, *self._timeline.unreached}:
                    if not self._lost_s:
                        log.warning("Lost %s, and trying again. %s", self._channels[name], update)
                    self._lost_s[name] = now_s
        for name in [name for name, since_s in self._lost_s.items() if now_s > since_s + _RECONNECTION_S]:
            del self._lost_s[name]
            self._timeline.unreached.add(name)
            if name == "StartScan":
                self._timeline.lose_touch(Span(self.heard_until_s, now_s))
        if not self._lost_s:
            self.heard_until_s = max(self.heard_until_s, answered_s - _POSTING_S)
        is_due = not was_in_touch or (answered_s >= self._asked_s and now_s > self._asked_s + _ASK_EVERY_S)
        if is_due and self._timeline.is_in_touch:
            self._asked_s, answer = now_s, functools.partial(self._answer, now_s)
            self._question = self._context.get(self._channels["StartScan"], answer, "field(value)")

    def _hear(self, name: str, value: object, span: Span, stamp_s: float | None) -> None:
        has_returned = self._lost_s.pop(name, None) is not None
        # Only the same stamp shows that no scan ended or began meanwhile.
        is_unwritten = bool(stamp_s) and stamp_s == self._stamps.get(name)
        if name == "StartScan" and has_returned and not is_unwritten:
            self._timeline.lose_touch(span)
        elif name == "StartScan" and name in self._timeline.unreached and is_unwritten:
            self._timeline.resume(value)
        if name == RESOLUTION and name not in self._stamps:
            log.info("The motor's resolution is %s degrees.", value)
        self._stamps[name], self._motor = stamp_s, value if name == "RotationPVName" else self._motor
        self._asked_s = -math.inf if has_returned else self._asked_s  # The last question may have been lost.
        self._timeline.unreached.discard(name)
        self._timeline.hear(name, value, span, stamp_s)

    def _answer(self, asked_s: float, reply: object) -> None:
        """On the library's thread."""
        if not isinstance(reply, Cancelled):
            self._answered_s = max(self._answered_s, asked_s)
            self._wake()


def _plain(value: Any) -> object:
    """An enumeration gives its text."""
    if not isinstance(value, Value) or "choices" not in value:
        return value
    return dict(enumerate(value["choices"] or ())).get(value["index"], value["index"])
