"""Telling an etcd member to stand for election at once, with the message by which a leader hands over.

etcd's own leader sends that only to a member which has its whole log, and a sick leader's log does not get through.
Raft is safe whenever an election begins: a member that lacks a committed entry loses it.
"""

import ssl

import aiohttp

from slicefarm.ledger.etcd.gateway import Health
from slicefarm.ledger.etcd.protobuf import numbered
from slicefarm.ledger.protocol import Seat
from slicefarm.model.credentials import Keys
from slicefarm.net.pool import no_answer
from slicefarm.net.tls import memory_file

_TIMEOUT_NOW = 14
"""The type of Raft's message. Its next fields are the receiver, the sender and the term."""
_TIMEOUT_S = 1.0


async def start_campaign(seat: Seat, own: Health, keys: Keys) -> None:
    """`own` is what this node's etcd says. A member that has reached a later term ignores the message."""
    message = numbered(_TIMEOUT_NOW, seat.id, own.header.member_id, own.header.raft_term)
    headers = {
        "X-Etcd-Cluster-ID": f"{own.header.cluster_id:x}",
        "X-Server-Version": own.version,
        "X-Min-Cluster-Version": "3.0.0",
    }
    context = ssl.create_default_context(cadata=keys.authority)
    with memory_file(keys.identity.encode()) as identity:
        context.load_cert_chain(f"/proc/self/fd/{identity}")
    try:
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(_TIMEOUT_S), raise_for_status=True) as session:
            await session.post(f"{seat.peer_url}/raft", data=message, headers=headers, ssl=context)
    except (aiohttp.ClientError, OSError) as error:
        raise no_answer(seat.peer_url, error) from error
