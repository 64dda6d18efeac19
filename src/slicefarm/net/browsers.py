"""Letting a page from one node call the others: it follows links to stores, and turns to another coordinator.

Any origin is allowed. Nothing here goes by cookies, so a page can do only what its token or its link allows.
"""

from aiohttp import web

_ON_EVERY_ANSWER = {"Access-Control-Allow-Origin": "*", "Access-Control-Expose-Headers": "*"}
_PREFLIGHT = {
    "Access-Control-Allow-Methods": "*",
    "Access-Control-Allow-Headers": "Authorization, *",  # The star does not cover Authorization.
    "Access-Control-Max-Age": "7200",
}


def preflight_answer(request: web.Request) -> web.StreamResponse | None:
    """A browser asks before it sends a token, so this comes before the token check."""
    if request.method == "OPTIONS" and "Access-Control-Request-Method" in request.headers:
        return web.Response(status=204, headers=_PREFLIGHT)
    return None


def allow_origin(request: web.Request, response: web.StreamResponse) -> None:
    if "Origin" in request.headers:
        response.headers.update(_ON_EVERY_ANSWER)
