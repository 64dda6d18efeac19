"""Whether a link's scan is still there. The order to erase it comes late, and never to a store that is cut off.

Each reader waits for a read of the ledger that began after it came, so this relies on no clock and on no leader.
Readers who come together share one read.
"""

import asyncio
import itertools
from collections.abc import Callable
from typing import NoReturn

import msgspec

from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem, deleted_scan
from slicefarm.model.records import HEADERS_PREFIX, NAMES_PREFIX
from slicefarm.model.segments import outer_id

_KEYS_A_READ = 64
_REMEMBERED_NAMES = 4096


class _Standing(msgspec.Struct):
    """Of a `Header`."""

    id: str
    phase: str


class Deletions:
    def __init__(self, ledger: Ledger, name_of: Callable[[str], str] = lambda _: "") -> None:
        """`name_of` may know a scan's name by its id, which spares its first reader one of two reads."""
        self._ledger, self._names, self._name_of = ledger, dict[str, str](), name_of
        self._wanted: dict[str, asyncio.Future[dict[str, bytes] | Problem]] = {}
        self._is_wanted = asyncio.Event()

    async def require_kept(self, scan_id: str) -> None:
        """Raises a 410 if the scan is deleted, a 404 if the ledger has lost it, and a 503 if that cannot be known."""
        scan_id = outer_id(scan_id)
        name = self._names.get(scan_id) or self._name_of(scan_id) or (await self._read(NAMES_PREFIX + scan_id)).decode()
        value = await self._read(HEADERS_PREFIX + name) if name else b""
        if not value or (header := msgspec.msgpack.decode(value, type=_Standing)).id != scan_id:
            raise Problem(404, "unknown_scan", "The scan of this link is not known.")
        if len(self._names) >= _REMEMBERED_NAMES:
            self._names.clear()
        self._names[scan_id] = name
        if header.phase == "deleted":
            raise deleted_scan(name)

    async def run(self) -> NoReturn:
        while True:
            await self._is_wanted.wait()
            asked = {key: self._wanted.pop(key) for key in list(itertools.islice(self._wanted, _KEYS_A_READ))}
            if not self._wanted:
                self._is_wanted.clear()
            try:
                found: dict[str, bytes] | Problem = (await self._ledger.transact(read=list(asked))).values
            except Problem as problem:
                found = Problem(problem.status, problem.code, problem.detail)  # Without the traceback.
            for answer in asked.values():
                answer.set_result(found)

    async def _read(self, key: str) -> bytes:
        self._is_wanted.set()
        answer = self._wanted.setdefault(key, asyncio.get_running_loop().create_future())
        if isinstance(found := await asyncio.shield(answer), Problem):
            raise Problem(found.status, found.code, f"Cannot tell whether the scan was deleted. {found.detail}")
        return found.get(key, b"")
