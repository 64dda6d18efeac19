"""The client for scripts and notebooks."""

import asyncio
import functools
import threading
from collections.abc import Callable, Coroutine, Sequence
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

import uvloop

from slicefarm.client.access import load_access
from slicefarm.client.asynchronous import PATIENCE_S, AsyncClient

P = ParamSpec("P")
T = TypeVar("T")


def _blocking(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(method)
    def call(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return self._run(method(self._client, *args, **kwargs))

    return call


class Client:
    """`AsyncClient` with methods that block. Use it with `with`, from as many threads as you like.

    Its event loop has a thread of its own, so it also works where a loop is already running, as in Jupyter.
    """

    def __init__(
        self, endpoints: Sequence[str], token: str, patience_s: float = PATIENCE_S, authority: str | None = None
    ) -> None:
        async def connect() -> AsyncClient:
            return AsyncClient(endpoints, token, patience_s, authority)

        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="slicefarm-client", daemon=True)
        self._thread.start()
        try:
            self._client = self._run(connect())
        except BaseException:
            self._stop_loop()
            raise

    @classmethod
    def from_file(cls, cluster_json: Path | str | None = None, patience_s: float = PATIENCE_S) -> Self:
        access = load_access(cluster_json)
        return cls(access.endpoints, access.token, patience_s, access.authority)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Calls that other threads still have under way are cancelled."""
        if not self._loop.is_closed():
            self._run(self._disconnect())
            self._stop_loop()

    open = _blocking(AsyncClient.open)
    dry_run = _blocking(AsyncClient.dry_run)
    put_frame = _blocking(AsyncClient.put_frame)
    put_bslz4_frame = _blocking(AsyncClient.put_bslz4_frame)
    rerun = _blocking(AsyncClient.rerun)
    frame = _blocking(AsyncClient.frame)
    scans = _blocking(AsyncClient.scans)
    recipe = _blocking(AsyncClient.recipe)
    report = _blocking(AsyncClient.report)
    status = _blocking(AsyncClient.status)
    wait = _blocking(AsyncClient.wait)
    slice = _blocking(AsyncClient.slice)
    slice_file = _blocking(AsyncClient.slice_file)
    volume = _blocking(AsyncClient.volume)
    preview = _blocking(AsyncClient.preview)
    overview = _blocking(AsyncClient.overview)
    publications = _blocking(AsyncClient.publications)
    cancel = _blocking(AsyncClient.cancel)
    delete = _blocking(AsyncClient.delete)
    archive = _blocking(AsyncClient.archive)
    drain = _blocking(AsyncClient.drain)
    retire = _blocking(AsyncClient.retire)
    cluster = _blocking(AsyncClient.cluster)
    issue_token = _blocking(AsyncClient.issue_token)
    tokens = _blocking(AsyncClient.tokens)
    revoke_token = _blocking(AsyncClient.revoke_token)

    def run(self, work: Callable[[AsyncClient], Coroutine[Any, Any, T]]) -> T:
        """Runs code that is written for `AsyncClient`."""
        return self._run(work(self._client))

    def _run(self, work: Coroutine[Any, Any, T]) -> T:
        future = asyncio.run_coroutine_threadsafe(work, self._loop)
        try:
            return future.result()
        finally:
            future.cancel()  # After Ctrl-C, the request must not carry on unseen.

    async def _disconnect(self) -> None:
        calls = asyncio.all_tasks() - {asyncio.current_task()}
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)
        await self._client.close()

    def _stop_loop(self) -> None:
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
