"""Usage, and the expiry of scans."""

import datetime
from collections import defaultdict
from typing import Annotated

import msgspec
from aiohttp import web

from slicefarm.coordinator.api.upgrades import require_version
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.expirer import due
from slicefarm.model.accounts import (
    MAX_LISTED_AS_EXPIRING,
    USAGE_PREFIX,
    Expiring,
    GroupUsage,
    UsageByGroup,
    Used,
    day_prefix,
)
from slicefarm.model.errors import invalid
from slicefarm.model.versions import ACCOUNTS
from slicefarm.net.server import GROUP, json_response, parse

_Seconds = Annotated[float, msgspec.Meta(gt=0, le=1e10)]


async def get_usage(term: Term, request: web.Request) -> web.Response:
    require_version(term, ACCOUNTS, "Usage")
    since = parse(request.query.get("since", "1970-01-01"), datetime.date, "since")
    term.farm.catalog.accounts.is_due = True
    await term.settle()
    groups = defaultdict[str, GroupUsage](GroupUsage)
    for value in (await term.ledger.read_prefix(USAGE_PREFIX, day_prefix(since))).values():
        for group, used in msgspec.msgpack.decode(value, type=dict[str, Used]).items():
            groups[group].add(used)
    for group, size_bytes in term.farm.catalog.stored_bytes().items():
        groups[group].stored_bytes = round(size_bytes)
    return json_response(
        UsageByGroup({name: groups[name] for name in sorted(groups) if request[GROUP] in (None, name)})
    )


async def get_expiring(term: Term, request: web.Request) -> web.Response:
    require_version(term, ACCOUNTS, "Expiry")
    asked, agreed_s = request.query.get("after_s"), term.farm.catalog.retention.in_force.delete_after_s
    if not (after_s := agreed_s if asked is None else parse(asked, _Seconds, "after_s")):
        raise invalid("A coordinator has no delete_after_s, so nothing expires. Give a time to see what would.")
    await term.settle()
    sizes = {name: header.size_bytes async for name, header in due(term, after_s, request[GROUP])}
    names = list(sizes)[:MAX_LISTED_AS_EXPIRING]
    return json_response(Expiring(after_s, names, len(sizes), round(sum(sizes.values()))))
