"""Slicefarm turns streamed tomography scans into final slices on a cluster."""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from slicefarm.client import Preview, Problem, Rerun, Reuse, ScanSettings, Sweep
    from slicefarm.detector.clients import AsyncClient, Client
    from slicefarm.local.computation import reconstruct

__all__ = ["AsyncClient", "Client", "Preview", "Problem", "Rerun", "Reuse", "ScanSettings", "Sweep", "reconstruct"]
_HOMES = {"AsyncClient": "detector.clients", "Client": "detector.clients", "reconstruct": "local.computation"}


def __getattr__(name: str) -> object:
    """Every node and command imports this package, and most have no use for the client or for numpy."""
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"slicefarm.{_HOMES.get(name, 'client')}"), name)
