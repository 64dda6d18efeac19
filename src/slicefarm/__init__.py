"""Slicefarm turns streamed tomography scans into final slices on a cluster."""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient, Client, Preview, Problem, Rerun, Reuse, ScanSettings, Sweep
    from slicefarm.local.computation import reconstruct

__all__ = ["AsyncClient", "Client", "Preview", "Problem", "Rerun", "Reuse", "ScanSettings", "Sweep", "reconstruct"]


def __getattr__(name: str) -> object:
    """Every node and command imports this package, and most have no use for the client or for numpy."""
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    module = "slicefarm.local.computation" if name == "reconstruct" else "slicefarm.client"
    return getattr(importlib.import_module(module), name)
