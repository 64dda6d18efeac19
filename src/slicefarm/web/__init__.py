"""The web page. Its files, in `page/`, hold no data, so every coordinator serves them to anyone."""

from importlib.resources import files
from pathlib import PurePath

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from slicefarm.model.config import ClusterConfig

_TYPES = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".json": "application/json",
    ".svg": "image/svg+xml",
}


def routes(config: ClusterConfig) -> list[web.RouteDef]:
    """`/` and `/page/...`. The files are read once, so an upgrade on disk cannot mix two versions."""
    endpoints = [node.url for node in config.coordinators]
    bodies = {file.name: file.read_bytes() for file in files(__name__).joinpath("page").iterdir()}
    bodies["endpoints.json"] = msgspec.json.encode(endpoints)
    headers = {
        "Content-Security-Policy": _policy([*endpoints, *(config.url(store, "tier") for store in config.stores)]),
        "X-Content-Type-Options": "nosniff",
        "Referrer-Policy": "no-referrer",
        "Cache-Control": "no-cache",
    }

    def serve(name: str) -> Handler:
        async def handle(_: web.Request) -> web.Response:
            kind = _TYPES[PurePath(name).suffix]
            return web.Response(body=bodies[name], content_type=kind, charset="utf-8", headers=headers)

        return handle

    return [web.get("/" if name == "index.html" else f"/page/{name}", serve(name)) for name in bodies]


def _policy(node_urls: list[str]) -> str:
    """Only our own files run, no text can become markup, and the page can talk to this cluster alone."""
    origins = {"*" if "[" in url else url for url in node_urls}  # A policy has no way to name an IPv6 address.
    return "; ".join(
        [
            "default-src 'none'",
            "script-src 'self'",
            "style-src 'self'",
            "img-src 'self'",
            f"connect-src 'self' {' '.join(sorted(origins))}",
            "base-uri 'none'",
            "form-action 'none'",
            "frame-ancestors 'none'",
            "require-trusted-types-for 'script'",
            "trusted-types 'none'",
        ]
    )
