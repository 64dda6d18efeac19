"""What each role may ask of the others. A route that is not listed here is open to coordinators alone."""

from typing import Literal

from slicefarm.model.errors import Problem

Role = Literal["coordinator", "ledger", "store", "worker"]

_WRITES_OF_STORES = {"copies", "layers", "joins", "second-receipts"}
_ROUTES: dict[tuple[Role, Role], set[str]] = {
    ("worker", "store"): {"greetings", "bands", "pairs", "layers", "joins", "previews", "noise"},
    ("worker", "coordinator"): {"rpc"},
    ("store", "store"): {"greetings", "manifests", "remains", "pieces", "places", "noise", *_WRITES_OF_STORES},
    ("store", "coordinator"): {"rpc"},
    ("store", "ledger"): {"rpc"},
    ("ledger", "ledger"): {"greetings", "status", "seats", "copy", "trials"},
}
"""By caller and server, the first parts of the paths."""
GREETING = "/greetings"
"""A request or a call that asks for nothing but an answer."""
_CALLS_OF_STORES = {"/stores", "/locations"}
"""All other calls to a coordinator are those of workers."""


def require_route(caller: Role, server: Role, path: str) -> None:
    if caller != "coordinator" and path.removeprefix("/").partition("/")[0] not in _ROUTES.get((caller, server), ()):
        raise forbidden(caller, f"ask this of a {server}")


def require_call(caller: Role, path: str) -> None:
    if path != GREETING and caller != ("store" if path in _CALLS_OF_STORES else "worker"):
        raise forbidden(caller, "make this call to a coordinator")


def forbidden(caller: Role, action: str) -> Problem:
    return Problem(403, "forbidden", f"A {caller} may not {action}.")
