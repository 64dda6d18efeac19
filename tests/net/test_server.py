import pytest
from aiohttp import web

from slicefarm.local.ports import Ports
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import Node
from slicefarm.net.calls import call, open_session
from slicefarm.net.keys import server_keys
from slicefarm.net.serving import serving


@pytest.mark.parametrize("caller_left", [True, False])
async def test_a_reset_is_logged_as_an_error_unless_it_is_the_caller_who_left(caplog, caller_left):
    async def answer(request):
        if caller_left:
            request.transport.close()
        raise ConnectionResetError

    credentials = Credentials("s" * 32)
    with Ports() as ports:
        node = Node(name="node", port=ports.claim_any(), data_dir="")
        keys, token = server_keys(credentials, node.role, ""), credentials.of("coordinator").token_for(node.role, "")
        async with serving(node, keys, [web.post("/", answer)], 100), open_session(token) as s:
            with pytest.raises(Problem):
                await call(s, node.url, None, str, 20)
    assert bool(caplog.records) != caller_left
