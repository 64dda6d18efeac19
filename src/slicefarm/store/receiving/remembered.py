"""Which scans' settings a store keeps in memory."""

MOST_SCANS = 256
MOST_BYTES = 8 << 20
"""Of encoded settings. Decoded, a scan's shifts take about eight times as much."""
QUIET_S = 10.0


class Remembered:
    def __init__(self) -> None:
        self._sizes: dict[str, int] = {}
        self._used_s: dict[str, float] = {}
        """The least recently used comes first."""

    def add(self, name: str, size_bytes: int, now_s: float) -> list[str]:
        """Returns the scans to forget. One that is still sending is never forgotten for its size."""
        self._sizes[name] = size_bytes
        self.use(name, now_s)
        count, total_bytes, surplus = len(self._sizes), sum(self._sizes.values()), []
        for each, used_s in self._used_s.items():
            if count <= MOST_SCANS and (total_bytes <= MOST_BYTES or now_s - used_s < QUIET_S):
                break
            surplus.append(each)
            count, total_bytes = count - 1, total_bytes - self._sizes[each]
        return surplus

    def use(self, name: str, now_s: float) -> None:
        if name in self._sizes:
            self._used_s.pop(name, None)
            self._used_s[name] = now_s

    def drop(self, name: str) -> None:
        del self._sizes[name], self._used_s[name]
