"""A frame's pixels from its request, whether they come plain or packed by the detector."""

from aiohttp import web

from slicefarm.blobs.chunks import unpack_bslz4
from slicefarm.blobs.format import Bytes
from slicefarm.model.errors import invalid
from slicefarm.model.scan import PIXEL_BYTES, ScanSettings
from slicefarm.net.server import read_body
from slicefarm.store.threads import Threads

_UNPACKED_IN_PLACE_BYTES = 1 << 17


async def read_pixels(request: web.Request, settings: ScanSettings, threads: Threads) -> Bytes:
    size_bytes = settings.frame_bytes
    if request.headers.get("Content-Encoding", "").lower() != "bslz4":
        return await read_body(request, size_bytes, exactly=True)
    chunk = await read_body(request, size_bytes + size_bytes // 8 + 1024)  # Packing makes pure noise a little larger.

    def unpack() -> Bytes:
        try:
            return unpack_bslz4(chunk, size_bytes, PIXEL_BYTES[settings.dtype])
        except ValueError as error:
            raise invalid(f"The body is not this scan's frame in bslz4: {error}.") from error

    return unpack() if size_bytes <= _UNPACKED_IN_PLACE_BYTES else await threads.run(unpack)
