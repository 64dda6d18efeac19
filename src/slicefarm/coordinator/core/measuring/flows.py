"""Totals that nodes report, and how fast they have lately grown."""

from collections import defaultdict, deque


class Flows:
    def __init__(self, window_s: float) -> None:
        self._window_s = window_s
        self._totals = defaultdict[str, float](float)
        self._earlier: deque[tuple[float, dict[str, float]]] = deque([(0, {})])
        self._rates: dict[str, float] = {}

    def __getitem__(self, name: str) -> float:
        """For each second."""
        return self._rates.get(name, 0)

    def add(self, name: str, amount: float) -> None:
        self._totals[name] += amount

    def add_growth(self, before: object, after: object, *names: str) -> None:
        for name in names:
            self._totals[name] += getattr(after, name) - getattr(before, name)

    def time_passed(self, elapsed_s: float) -> None:
        self._earlier.append((now_s := self._earlier[-1][0] + elapsed_s, dict(self._totals)))
        while now_s - self._earlier[1][0] >= self._window_s:
            self._earlier.popleft()
        since_s, then = self._earlier[0]
        span_s = max(self._window_s, now_s - since_s)
        self._rates = {name: max(0, total - then.get(name, 0)) / span_s for name, total in self._totals.items()}
