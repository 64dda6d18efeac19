"""Showing and changing which nodes the cluster has."""

from aiohttp import web

from slicefarm.coordinator.term import Term
from slicefarm.model.changes import Nodes
from slicefarm.net.server import json_response, read_json


async def get_members(term: Term, _: web.Request) -> web.Response:
    return json_response(term.farm.enrolling.members())


async def join(term: Term, request: web.Request) -> web.Response:
    term.farm.enrolling.joining_requested(await read_json(request, Nodes), term.farm.roll_call)
    return await get_members(term, request)


async def leave(term: Term, request: web.Request) -> web.Response:
    term.farm.enrolling.leaving_requested(request.match_info["node"], term.farm.roll_call)
    return await get_members(term, request)
