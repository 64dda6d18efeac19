"""The OpenAPI description of the public interface, built from `operations` and the types that handlers use."""

from aiohttp import web

from slicefarm.coordinator.api.openapi.document import describe
from slicefarm.model.config import ClusterConfig
from slicefarm.net.server import json_response


def routes(config: ClusterConfig) -> list[web.RouteDef]:
    document = describe(config)

    async def get_description(_: web.Request) -> web.Response:
        return json_response(document)

    return [web.get("/v1/openapi.json", get_description)]
