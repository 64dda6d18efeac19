"""A store's one budget: how many bytes it has in service.

It follows how long service takes, as in delay-based congestion control, and so needs no knowledge of what is scarce:
this core, either disk or the network.
"""

import math

_LEAST_BYTES, _FIRST_BYTES, _MOST_BYTES = 1 << 18, 4 << 20, 512 << 20
_TARGET_S = 0.25
"""Batches and syncs grow cheaper with the window. With a shorter target, a noisy machine lost throughput."""
_KEPT_A_TARGET = 0.95
"""Of a window that is not in use, after each `_TARGET_S`."""
_LEAST_ROUND_S, _FORGET_AFTER_S = 0.02, 1.0


class Window:
    """How many bytes may be in service. It is pure, and changes once a round: when work begun in it has ended."""

    def __init__(self) -> None:
        self.limit_bytes: float = _FIRST_BYTES
        self._count = 0
        self._smallest_took_s = self._unqueued_s = 0.0
        """How long service takes when the window is at its smallest. No smaller one would make it quicker."""
        self._round_s = self._ended_s = -math.inf
        self._peak_count = self._done_bytes = 0
        self._byte_seconds = 0.0

    def queueing_s(self, service_s: float) -> float:
        """The part of that time which is spent behind other work."""
        return max(0, service_s - self._unqueued_s)

    def begin(self, now_s: float) -> None:
        if not self._count and now_s - self._ended_s > _FORGET_AFTER_S:
            self.limit_bytes, self._round_s = _FIRST_BYTES, now_s
        self._count += 1
        if self._count > self._peak_count:
            self._peak_count = self._count

    def end(self, size_bytes: int, began_s: float, now_s: float, is_strained: bool) -> None:
        """With no bytes, it teaches nothing. On a strained store, even the smallest window has a queue."""
        self._count, self._ended_s = self._count - 1, now_s
        self._done_bytes += size_bytes
        self._byte_seconds += size_bytes * (now_s - began_s)
        if not size_bytes or began_s < self._round_s or now_s - self._round_s < _LEAST_ROUND_S:
            return
        took_s = self._byte_seconds / self._done_bytes
        bytes_per_s = self._done_bytes / max(now_s - self._round_s, took_s)  # Answers come in bursts.
        is_smallest = self._peak_count <= 2 or self.limit_bytes <= _LEAST_BYTES
        if is_smallest and not is_strained:  # One such round may have met a stall.
            self._unqueued_s, self._smallest_took_s = min(now_s - began_s, self._smallest_took_s), now_s - began_s
        elif took_s < self._unqueued_s:
            self._unqueued_s += (took_s - self._unqueued_s) / 4
        elif took_s > 1.4 * self._unqueued_s:  # A lasting queue would hide that the path has become quicker.
            self._unqueued_s *= 0.97
        target_s = max(_TARGET_S, 1.5 * self._unqueued_s)
        # By Little's law, this much on its way takes the target time. A lull is no reason to shut out the next burst.
        kept = _KEPT_A_TARGET ** ((now_s - self._round_s) / target_s) if took_s < target_s else 0.5
        wanted_bytes = max(bytes_per_s * target_s, kept * self.limit_bytes)
        self.limit_bytes = min(max(wanted_bytes, _LEAST_BYTES), _MOST_BYTES)
        self._round_s, self._done_bytes, self._byte_seconds, self._peak_count = now_s, 0, 0.0, self._count
