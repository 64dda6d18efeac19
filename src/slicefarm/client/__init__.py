"""The Python client of the public HTTP interface: `AsyncClient` for asyncio, and `Client` for scripts."""

from slicefarm.client.asynchronous import AsyncClient, Preview
from slicefarm.client.blocking import Client
from slicefarm.client.reuse import Reuse
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Rerun, Sweep
from slicefarm.model.scan import ScanSettings

__all__ = ["AsyncClient", "Client", "Preview", "Problem", "Rerun", "Reuse", "ScanSettings", "Sweep"]
