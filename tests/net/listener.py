"""The nodes' HTTP server on a free port, with no guard."""

import contextlib
import functools

from slicefarm.local.ports import Ports
from slicefarm.model.nodes import Node
from slicefarm.net.accepting import accepting
from slicefarm.net.front import Front


class Listener(contextlib.AsyncExitStack):
    def __init__(self, *routes):
        super().__init__()
        self._routes = routes

    async def __aenter__(self):
        self.port = self.enter_context(Ports()).claim_any()
        self.url = f"http://127.0.0.1:{self.port}"
        front = await self.enter_async_context(contextlib.aclosing(Front(self._routes, [])))
        adopt = functools.partial(front.adopt, context=None)
        self.enter_context(accepting(Node(name="node", port=self.port, data_dir=""), adopt))
        return self
