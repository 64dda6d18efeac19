"""The client for asyncio programs."""

from slicefarm.client.calling import PATIENCE_S, scan_path
from slicefarm.client.operating import Operating
from slicefarm.client.packed import slice_digest
from slicefarm.client.reading import Reading
from slicefarm.client.viewing import Preview, Viewing

__all__ = ["PATIENCE_S", "AsyncClient", "Preview", "scan_path", "slice_digest"]


class AsyncClient(Reading, Viewing, Operating):
    """Talks to one cluster. Create it inside a running event loop, and use it with `async with`.

    A scan is named `GROUP/NAME`. Every refusal is raised as a `Problem`. A request that meets silence or a 503 is
    repeated, wherever else it may succeed, for `patience_s` seconds. `authority` is the certificate, as PEM text, that
    a cluster's own are signed by.
    """
