"""The web page. Its files, in `page/`, hold no data, so every coordinator serves them to anyone."""

import re
from importlib.resources import files
from pathlib import PurePath

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from slicefarm.model.config import ClusterConfig
from slicefarm.model.processing import CORRECTIONS, SETTINGS, Processing

_TYPES = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".json": "application/json",
    ".svg": "image/svg+xml",
}


def routes(config: ClusterConfig) -> list[web.RouteDef]:
    """`/` and `/page/...`. The files are read once, so an upgrade on disk cannot mix two versions."""
    bodies = {file.name: file.read_bytes() for file in files(__name__).joinpath("page").iterdir()}
    bodies["settings.json"] = msgspec.json.encode([_described(name) for name in SETTINGS])
    headers = {
        "X-Content-Type-Options": "nosniff",
        "Referrer-Policy": "no-referrer",
        "Cache-Control": "no-cache",
    }

    def serve(name: str) -> Handler:
        async def handle(_: web.Request) -> web.Response:
            bodies["endpoints.json"] = msgspec.json.encode([node.url for node in config.membership.coordinators])
            urls = [config.url(node, "tier") for node in config.nodes if node.role != "ledger"]
            headers["Content-Security-Policy"] = _policy(urls)
            kind = _TYPES[PurePath(name).suffix]
            return web.Response(body=bodies[name], content_type=kind, charset="utf-8", headers=headers)

        return handle

    return [
        web.get("/" if name == "index.html" else f"/page/{name}", serve(name)) for name in (*bodies, "endpoints.json")
    ]


def _described(name: str) -> dict[str, object]:
    """What the re-run form needs to know of a setting."""
    kind, about = SETTINGS[name]
    schema = msgspec.json.schema(kind)
    schema = schema.get("anyOf", [schema])[0]  # The other is null.
    usual = getattr(Processing(), name)
    form = "json" if name in CORRECTIONS and about.off else schema.get("type")
    return about._asdict() | {"name": name, "type": form, "choices": schema.get("enum"), "usual": usual}


def _policy(node_urls: list[str]) -> str:
    """Only our own files run, no text can become markup, and the page can talk to this cluster alone."""
    # A policy has no way to name an IPv6 address, or a host with an underscore.
    origins = {"*" if "[" in url else re.sub(r"//[^:/]*_[^:/]*", "//*", url) for url in node_urls}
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
