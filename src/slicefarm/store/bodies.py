"""Receiving a parcel, or a frame's pixels, whether they come plain or packed by the detector."""

import asyncio

import numpy as np
from aiohttp import web

from slicefarm.blobs.chunks import unpack_chunk
from slicefarm.blobs.format import Bytes
from slicefarm.model.errors import invalid, unavailable
from slicefarm.model.scan import PIXEL_BYTES, ScanSettings
from slicefarm.store.threads import Threads

_BODY_SILENCE_S = 20
_UNPACKED_IN_PLACE_BYTES = 1 << 17


async def read_pixels(request: web.Request, settings: ScanSettings, threads: Threads) -> Bytes:
    size_bytes = settings.frame_bytes
    if request.headers.get("Content-Encoding", "").lower() != "bslz4":
        return await read_body(request, size_bytes, exactly=True)
    chunk = await read_body(request, size_bytes + size_bytes // 8 + 1024)  # Packing makes pure noise a little larger.

    def unpack() -> Bytes:
        try:
            return unpack_chunk(chunk, size_bytes, PIXEL_BYTES[settings.dtype])
        except ValueError as error:
            raise invalid(f"The body is not this scan's frame in bslz4: {error}.") from error

    return unpack() if size_bytes <= _UNPACKED_IN_PLACE_BYTES else await threads.run(unpack)


async def read_body(request: web.Request, size_bytes: int, exactly: bool = False) -> Bytes:
    """A large body of at most, or exactly, this size. A wrong size is refused as soon as it shows."""

    def check(length: int, whole: bool) -> None:
        if length > size_bytes or (exactly and whole and length < size_bytes):
            limit = "exactly" if exactly else "at most"
            raise invalid(f"The body has {'' if whole else 'over '}{length} bytes, but must have {limit} {size_bytes}.")

    if request.content_length is not None:
        check(request.content_length, whole=True)
        size_bytes = request.content_length
    if request.content.is_eof():  # A small body comes with its headers, and needs no timer.
        check(len(body := request.content.read_nowait()), whole=True)
        return body
    # Each piece is copied while it is in the processor's cache. The heap gives the memory of an earlier body.
    buffer, length = np.empty(size_bytes, np.uint8).data, 0
    try:
        async with asyncio.timeout(_BODY_SILENCE_S) as silence:
            while not request.content.at_eof():  # aiohttp's `iter_chunks` can spin for ever on an empty body.
                piece, _ = await request.content.readchunk()
                silence.reschedule(asyncio.get_running_loop().time() + _BODY_SILENCE_S)
                check(end := length + len(piece), whole=False)
                buffer[length:end], length = piece, end
    except TimeoutError as error:
        raise unavailable("The body stopped arriving.") from error
    check(length, whole=True)
    return buffer[:length]
