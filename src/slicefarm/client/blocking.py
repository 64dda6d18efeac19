"""The client for scripts and notebooks."""

import asyncio
import atexit
import contextlib
import functools
import os
import threading
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import CancelledError, Future
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

import uvloop
from numpy.typing import NDArray

from slicefarm.client.access import load_access
from slicefarm.client.asynchronous import PATIENCE_S, AsyncClient
from slicefarm.client.regions import LazyVolume, volume_shape
from slicefarm.client.scans import CALLER
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.looking import Box, box_in, dtype_of, grey_of
from slicefarm.model.scan import volume_name

P = ParamSpec("P")
T = TypeVar("T")
_open = set["Client"]()


@atexit.register
def _end_threads() -> None:
    """A loop that runs while Python shuts down can crash it. Later handlers' calls run it in their own thread."""
    for client in _open.copy():
        client._end_thread()
        client._is_exiting = True


def blocking(
    method: Callable[Concatenate[Any, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    """Makes a coroutine of an `AsyncClient` into a function of a `Client`."""

    @functools.wraps(method)
    def call(client: "Client", *args: P.args, **kwargs: P.kwargs) -> T:
        return client._run(method(client._client, *args, **kwargs))

    return call  # type: ignore[return-value]  # The client may be given by name.


class Client:
    """`AsyncClient` with methods that block. Use it with `with`, from as many threads as you like.

    Its event loop has a thread of its own, so it also works where a loop is already running, as in Jupyter.
    """

    _asynchronous = AsyncClient

    def __init__(
        self, endpoints: Sequence[str], token: str, patience_s: float = PATIENCE_S, authority: str | None = None
    ) -> None:
        async def connect() -> AsyncClient:
            return self._asynchronous(endpoints, token, patience_s, authority)

        self._loop, self._process = uvloop.new_event_loop(), os.getpid()
        self._closing, self._is_closed = threading.RLock(), False
        """Whatever is given to the loop before it is closed, under this lock, runs or is cancelled."""
        self._is_exiting = False
        self._thread = threading.Thread(target=self._loop.run_forever, name="slicefarm-client", daemon=True)
        self._thread.start()
        try:
            self._client = self._run(connect())
        except BaseException:
            self._stop_loop()
            raise
        _open.add(self)

    @classmethod
    def from_file(cls, cluster_json: Path | str | None = None, patience_s: float = PATIENCE_S) -> Self:
        access = load_access(cluster_json)
        return cls(access.endpoints, access.token, patience_s, access.authority)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Calls that other threads still have under way are cancelled, and later ones are refused."""
        if self._process != os.getpid():
            return
        self._require_another_thread()
        with self._closing:
            was_closed, self._is_closed = self._is_closed, True
        if not was_closed:
            _open.discard(self)
            self._result(asyncio.run_coroutine_threadsafe(self._disconnect(), self._loop))
            self._stop_loop()

    open = blocking(AsyncClient.open)
    dry_run = blocking(AsyncClient.dry_run)
    put_frame = blocking(AsyncClient.put_frame)
    put_bslz4_frame = blocking(AsyncClient.put_bslz4_frame)
    rerun = blocking(AsyncClient.rerun)
    frame = blocking(AsyncClient.frame)
    scans = blocking(AsyncClient.scans)
    events = blocking(AsyncClient.events)
    recipe = blocking(AsyncClient.recipe)
    report = blocking(AsyncClient.report)
    status = blocking(AsyncClient.status)
    wait = blocking(AsyncClient.wait)
    slice = blocking(AsyncClient.slice)
    slice_file = blocking(AsyncClient.slice_file)
    volume = blocking(AsyncClient.volume)
    volumes = blocking(AsyncClient.volumes)
    hand_over = blocking(AsyncClient.hand_over)
    finish = blocking(AsyncClient.finish)
    region = blocking(AsyncClient.region)
    link = blocking(AsyncClient.link)
    preview = blocking(AsyncClient.preview)
    overview = blocking(AsyncClient.overview)
    publications = blocking(AsyncClient.publications)
    cancel = blocking(AsyncClient.cancel)
    delete = blocking(AsyncClient.delete)
    archive = blocking(AsyncClient.archive)
    keep = blocking(AsyncClient.keep)
    usage = blocking(AsyncClient.usage)
    expiring = blocking(AsyncClient.expiring)
    drain = blocking(AsyncClient.drain)
    confirm_deletions = blocking(AsyncClient.confirm_deletions)
    members = blocking(AsyncClient.members)
    join = blocking(AsyncClient.join)
    leave = blocking(AsyncClient.leave)
    rebuild = blocking(AsyncClient.rebuild)
    begin_archive = blocking(AsyncClient.begin_archive)
    retire = blocking(AsyncClient.retire)
    versions = blocking(AsyncClient.versions)
    finalize = blocking(AsyncClient.finalize)
    cluster = blocking(AsyncClient.cluster)
    issue_token = blocking(AsyncClient.issue_token)
    tokens = blocking(AsyncClient.tokens)
    revoke_token = blocking(AsyncClient.revoke_token)

    def array(
        self, scan: str, bin: int = 1, bits: int = 32, grey_range: tuple[float, float] | None = None
    ) -> LazyVolume:
        """The volume as a (z, y, x) array that reads only what is indexed. A series is (t, z, y, x).

        The options are those of `region`.
        """
        grey, status = grey_of(bits, grey_range), self.status(scan)
        whole = box_in(volume_shape(status), ":::", bin, status.is_sweep)

        def read(*place: Any) -> NDArray[Any]:
            *volume, z, y, x = place
            box = Box((z.start * bin, y.start * bin, x.start * bin), (len(z), len(y), len(x)), whole.bins)
            return self._run(self._client.box(volume_name(scan, *volume) if volume else status.name, box, grey))

        return LazyVolume(
            whole.shape if status.volumes is None else (status.volumes, *whole.shape), dtype_of(grey), read
        )

    def run(self, work: Callable[[AsyncClient], Coroutine[Any, Any, T]]) -> T:
        """Runs code that is written for `AsyncClient`."""
        return self._run(work(self._client))

    def _run(self, work: Coroutine[Any, Any, T]) -> T:
        tasks: list[asyncio.Task[Any] | None] = []
        caller = threading.get_ident()

        async def call() -> T:
            CALLER.set(caller)
            tasks.append(asyncio.current_task())
            return await work

        async def until_over() -> None:
            await asyncio.gather(*filter(None, tasks), return_exceptions=True)

        try:
            if self._process != os.getpid():
                raise invalid("This Client was opened in another process. Open one in each process.")
            self._require_another_thread()
            if not (future := self._start(call)):
                raise invalid("This Client is closed. Open a new one.")
        except Problem:
            work.close()
            raise
        try:
            return self._result(future)
        except BaseException:
            # After Ctrl-C, the request must not go on with its buffers.
            if not future.done() and future.cancel() and (over := self._start(until_over)):
                with contextlib.suppress(CancelledError):
                    self._result(over)
            raise

    def _start(self, work: Callable[[], Coroutine[Any, Any, T]]) -> Future[T] | None:
        with self._closing:
            return None if self._is_closed else asyncio.run_coroutine_threadsafe(work(), self._loop)

    def _require_another_thread(self) -> None:
        if threading.current_thread() is self._thread:
            raise invalid("A Client cannot be called from its own callback. Open a second one for that.")

    async def _disconnect(self) -> None:
        calls = asyncio.all_tasks() - {asyncio.current_task()}
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)
        await self._client.close()

    def _result(self, future: Future[T]) -> T:
        if self._is_exiting:
            with self._closing:
                return self._loop.run_until_complete(asyncio.wrap_future(future, loop=self._loop))
        return future.result()

    def _end_thread(self) -> None:
        if self._thread.is_alive():
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()

    def _stop_loop(self) -> None:
        self._end_thread()
        self._loop.close()
