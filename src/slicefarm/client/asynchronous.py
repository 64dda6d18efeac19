"""The client for asyncio programs."""

from pathlib import Path
from typing import Any

from slicefarm.client.calling import PATIENCE_S, scan_path
from slicefarm.client.operating import Operating
from slicefarm.client.packed import slice_digest
from slicefarm.client.reading import Reading
from slicefarm.client.viewing import Preview, Viewing
from slicefarm.model.api import ScanStatus

__all__ = ["PATIENCE_S", "AsyncClient", "Preview", "scan_path", "slice_digest"]


class AsyncClient(Reading, Viewing, Operating):
    """Talks to one cluster. Create it inside a running event loop, and use it with `async with`.

    A scan is named `GROUP/NAME`. Every refusal is raised as a `Problem`. A request that meets silence or a 503 is
    repeated, wherever else it may succeed, for `patience_s` seconds. `authority` is the certificate, as PEM text, that
    a cluster's own are signed by.
    """

    async def submit(self, /, path: Path | str, scan: str, **settings: Any) -> ScanStatus:
        """Sends a finished file as the command of this name does, and returns once every slice is final.

        Its flags are keywords here, with underscores. Warnings are logged. If it is interrupted, call it again.
        """
        from slicefarm.detector.submitting import submit  # Only this call needs the readers of files.

        return await submit(self, Path(path), scan, settings)
