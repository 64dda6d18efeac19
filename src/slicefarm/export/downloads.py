"""Downloading large slices in threads, each straight into its array.

An event loop copies every byte several times, and one core of that is slower than a fast disk. This is only the first
try: whatever goes wrong, the client's own request takes over, with its patience and its other stores.
"""

import asyncio
import contextlib
import http.client
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import xxhash

from slicefarm.client import AsyncClient
from slicefarm.net.tls import trusting

_PIECE_BYTES = 1 << 20
_SILENCE_S = 2.0


class Downloads:
    def __init__(self, client: AsyncClient, streams: int) -> None:
        self._client, self._pool = client, ThreadPoolExecutor(streams)
        https = urllib.request.HTTPSHandler(context=trusting(client.authority) if client.authority else None)
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), https)

    def close(self) -> None:
        self._pool.shutdown(wait=False)

    async def slice_file(self, scan: str, row: int, digest: str) -> memoryview | None:
        """The slice's `.npy` file, or None unless it came whole and with this digest."""
        url, unwanted = await self._client.slice_link(scan, row), threading.Event()
        try:
            return await asyncio.get_running_loop().run_in_executor(self._pool, self._download, url, digest, unwanted)
        finally:
            unwanted.set()

    def _download(self, url: str, digest: str, unwanted: threading.Event) -> memoryview | None:
        with contextlib.suppress(OSError, http.client.HTTPException), self._opener.open(url, None, _SILENCE_S) as body:
            file, received = np.empty(body.length or 0, np.uint8).data, xxhash.xxh3_128()
            for start in range(0, len(file), _PIECE_BYTES):
                piece = file[start : start + _PIECE_BYTES]
                if unwanted.is_set() or body.readinto(piece) < len(piece):
                    return None
                received.update(piece)
            return file if received.hexdigest() == digest else None
        return None
