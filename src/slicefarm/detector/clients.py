"""The clients as users get them from `slicefarm`: those of `client`, which can also send a file."""

from pathlib import Path
from typing import Any

from slicefarm.client import asynchronous, blocking
from slicefarm.model.api import ScanStatus


class AsyncClient(asynchronous.AsyncClient):
    __doc__ = asynchronous.AsyncClient.__doc__

    async def submit(self, /, path: Path | str, scan: str, **settings: Any) -> ScanStatus:
        """Sends a finished file as the command of this name does, and returns once every slice is final.

        Its flags are keywords here, with underscores. Warnings are logged. If it is interrupted, call it again.
        """
        from slicefarm.detector.submitting import submit  # Only this call needs the readers of files.

        return await submit(self, Path(path), scan, settings)


class Client(blocking.Client):
    __doc__ = blocking.Client.__doc__
    _asynchronous = AsyncClient

    submit = blocking.blocking(AsyncClient.submit)
