"""A real relay process, with plain sockets in the place of nodes."""

import contextlib
import errno
import socket
import sys
from urllib.parse import urlsplit

import msgspec

from slicefarm.local.layout import lay_out
from slicefarm.local.plan import LocalPlan
from slicefarm.local.ports import Ports
from slicefarm.local.processes import Program, supervising
from slicefarm.model.config import node_named
from tests.waiting import eventually


class Link:
    def __init__(self, config, pid, stack):
        self.config, self.pid, self._stack, self._listeners = config, pid, stack, {}

    def dial(self, store):
        address = urlsplit(self.config.relays[node_named(self.config.stores, store).url])
        return self._stack.enter_context(socket.create_connection((address.hostname, address.port), timeout=20))

    def connect(self, store="store-0"):
        """Both ends of a new connection across the link: the caller's and the store's."""
        if store not in self._listeners:
            node = node_named(self.config.stores, store)
            self._listeners[store] = self._stack.enter_context(socket.create_server((node.host, node.port)))
        caller = self.dial(store)
        callee = self._stack.enter_context(self._listeners[store].accept()[0])
        callee.settimeout(20)
        return caller, callee


@contextlib.contextmanager
def running_link(folder, mb_s, shared=False):
    with Ports() as ports, contextlib.ExitStack() as stack:
        config = lay_out(folder, LocalPlan(link_mb_s=mb_s, placement="nodes"), None, ports)
        (folder / "config.toml").write_bytes(msgspec.toml.encode(config))
        argv = [sys.executable, "-m", "slicefarm.local.relay", "--config", str(folder / "config.toml")]
        program = Program("link", argv + ["--shared"] * shared, folder / "link.log")
        processes = stack.enter_context(supervising([program]))
        eventually(lambda: processes.all_running() and _listens(config.relays[config.stores[-1].url]))
        yield Link(config, program.pid, stack)


def _listens(url):
    with socket.socket() as probe:
        return probe.connect_ex((urlsplit(url).hostname, urlsplit(url).port)) != errno.ECONNREFUSED
