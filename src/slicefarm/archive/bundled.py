"""Keeps blobs in bundles, since an object store charges by the request. To its users each blob is still an object.

Blobs that are put wait in memory until their prefix is synced. A blob is mended by putting it in a later bundle, so
nothing is overwritten or erased before its scan is deleted. Blobs that are objects of their own, as in a folder's
archive that was copied here, count as older than any bundle.
"""

import contextlib
import errno
import itertools
import random
import re
import threading
import time
import weakref
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

from cachetools import LRUCache, TTLCache, cached

from slicefarm.archive.bundles import Bundle, Index, kind_and_number, pack_bundle, read_index
from slicefarm.archive.objects import Archive, UnreadableError
from slicefarm.blobs.format import MAX_BLOB_BYTES, Bytes, DamagedError, ReadAt, in_memory
from slicefarm.blobs.protocol import BLOB_PATTERN

_BLOB = re.compile(f"(.*/)({BLOB_PATTERN})")
_BUNDLE_BYTES = 128 << 20
_SMALL_BLOB_BYTES, _PAGE_BYTES, _FRAME_INDEX_BYTES = 128 << 10, 1 << 20, 20 << 10
_CACHED_BYTES, _CACHED_NAMES, _SPANS_KEPT_S, _LISTINGS_KEPT_S = 128 << 20, 100_000, 120.0, 10.0
_WHOLE_OBJECT = range(MAX_BLOB_BYTES)
_PAUSES_S = 0.05, 0.2, 0.5
"""While the server says that it is busy."""
_NO_DAMAGE = FileNotFoundError, PermissionError, BlockingIOError


class _Listing(NamedTuple):
    bundles: list[Bundle]
    """The latest first."""
    others: set[str]


class BundledArchive(Archive):
    """Any thread may read. Only one may use what `opened` gives, which begins with nothing cached."""

    def __init__(self, objects: Archive, parent: "BundledArchive | None" = None) -> None:
        self.location, self.reads_at_once, self.question = objects.location, objects.reads_at_once, objects.question
        self._objects, self._parent = objects, parent
        self._unsynced, self._unsynced_bytes = defaultdict[str, dict[str, Bytes]](dict), 0
        self._failures: dict[str, Exception] = {}
        """By a bundle's key, so that each of its blobs does not fail anew. Only an opened archive keeps them."""
        listings = TTLCache[object, _Listing](
            _CACHED_NAMES, _LISTINGS_KEPT_S, getsizeof=lambda it: 1 + sum(map(len, it))
        )
        indexes = LRUCache[object, Index](_CACHED_NAMES, getsizeof=lambda it: len(it.places))
        spans = TTLCache[object, memoryview](_CACHED_BYTES, _SPANS_KEPT_S, getsizeof=len)
        self._listing = cached(listings, condition=threading.Condition())(self._list)
        self._index = cached(indexes, condition=threading.Condition())(self._read_index)
        self._span = cached(spans, condition=threading.Condition())(lambda *asked: memoryview(self._read(*asked)))

    @contextlib.contextmanager
    def opened(self) -> Iterator[Archive]:
        with self._objects.opened() as objects:
            own = BundledArchive(objects, self)
            try:
                yield own
            finally:
                vars(own).clear()  # Its caches refer to it, and would otherwise wait for the garbage collector.

    def put(self, key: str, content: Bytes) -> None:
        if not (blob := _BLOB.fullmatch(key)):
            self._objects.put(key, content)
            return
        self._unsynced[blob[1]][blob[2]] = content
        self._unsynced_bytes += len(content)
        if self._unsynced_bytes >= _BUNDLE_BYTES:
            self.sync(*self._unsynced)

    def sync(self, *prefixes: str) -> None:
        for prefix in self._unsynced.keys() & prefixes:
            blobs = self._unsynced.pop(prefix)
            self._unsynced_bytes -= sum(map(len, blobs.values()))
            generation = 1 + max((it.generation for it in self._listing(prefix).bundles), default=0)
            self._listing.cache_clear()
            for kind, names in itertools.groupby(sorted(blobs), lambda name: kind_and_number(name)[0]):
                unreadable = (key for key, error in self._failures.items() if isinstance(error, UnreadableError))
                given_up = (key.removeprefix(prefix) for key in unreadable if key.startswith(f"{prefix}bundle-{kind}"))
                name, content = pack_bundle({name: blobs[name] for name in names}, generation, given_up)
                self._objects.put(prefix + name, content)
        self._objects.sync(*prefixes)

    def get(self, key: str) -> bytes:
        if not (blob := _BLOB.fullmatch(key)):
            return self._objects.get(key)
        return self._whole(*self._find(blob[1], blob[2]))

    def get_range(self, key: str, size: int, offset: int) -> bytes:
        return bytes(self.reader(key)(size, offset))

    def reader(self, key: str) -> ReadAt:
        """What will be asked for next comes with it: the neighbours of a small blob, and the rest of a slice."""
        if not (blob := _BLOB.fullmatch(key)):
            return self._objects.reader(key)
        holder, place = self._find_even_if_new(blob[1], blob[2])
        if len(place) <= _SMALL_BLOB_BYTES:
            return in_memory(self._whole(holder, place))
        ahead = place[: _CACHED_BYTES // 8 if blob[2].startswith("slices.") else _FRAME_INDEX_BYTES]
        # Once the cache has dropped it, a crowd of slow readers must not fetch it again for every block.
        fetched = weakref.ref(self._span(holder, len(ahead), ahead.start))

        def read_at(size: int, offset: int) -> Bytes:
            if (wanted := place[offset : offset + size]).stop <= ahead.stop and (view := fetched()) is not None:
                return view[offset : offset + size]
            return self._read(holder, len(wanted), wanted.start)

        return read_at

    def names(self, prefix: str = "") -> list[str]:
        """Bundles are named too, so a prefix that has only damaged ones is not empty."""
        bundles, names = self._list(prefix)
        given_up, read = set[str](), (self._parent or self)._index
        with ThreadPoolExecutor(self.reads_at_once) as pool:
            for name, index in [(it.name, pool.submit(read, prefix + it.name)) for it in bundles]:
                try:
                    names.update(index.result().places)
                    given_up.update(index.result().given_up)
                except (DamagedError, OSError) as error:
                    if isinstance(error, OSError) and name not in given_up:
                        pool.shutdown(cancel_futures=True)
                        raise OSError(error.errno, f"{error.strerror}, in {prefix}{name}") from error
        return [*names, *(it.name for it in bundles)]

    def is_empty(self, prefix: str) -> bool:
        return self._objects.is_empty(prefix)

    def modified_ns(self, key: str) -> int | None:
        """A blob has no time of its own."""
        if not (blob := _BLOB.fullmatch(key)):
            return self._objects.modified_ns(key)
        with contextlib.suppress(FileNotFoundError):
            self._find_even_if_new(blob[1], blob[2])
            return 0
        return None

    def delete(self, key_or_prefix: str) -> None:
        """Blobs go only with their whole prefix."""
        self._objects.delete(key_or_prefix)

    def try_out(self, key: str) -> None:
        self._objects.try_out(key)

    def put_if(self, key: str, old: bytes, new: bytes) -> bool:
        return self._objects.put_if(key, old, new)

    def abort_puts(self, prefix: str) -> None:
        self._objects.abort_puts(prefix)

    def is_copy_of(self, location: str, key: str) -> bool | None:
        return self._objects.is_copy_of(location, key)

    def _find_even_if_new(self, prefix: str, blob: str) -> tuple[str, range]:
        with contextlib.suppress(FileNotFoundError):
            return self._find(prefix, blob)
        if not self._parent:
            self._listing.cache_clear()
        return self._find(prefix, blob)

    def _find(self, prefix: str, blob: str) -> tuple[str, range]:
        """The key of the object that has it, and its place there."""
        (kind, number), listing = kind_and_number(blob), self._listing(prefix)
        failure: OSError = FileNotFoundError(errno.ENOENT, "No bundle has it")
        for bundle in listing.bundles:
            if bundle.first <= number <= bundle.last and bundle.kind == kind:
                try:
                    if place := self._index(prefix + bundle.name).places.get(blob):
                        return prefix + bundle.name, place
                except (DamagedError, FileNotFoundError):
                    continue
                except OSError as error:
                    failure = error
        if blob not in listing.others:
            raise failure
        return prefix + blob, _WHOLE_OBJECT

    def _list(self, prefix: str) -> _Listing:
        found = {name: Bundle.named(name) for name in self._objects.names(prefix)}
        return _Listing(sorted(filter(None, found.values()), reverse=True), {n for n, it in found.items() if not it})

    def _read_index(self, key: str) -> Index:
        with self._remembering_failure(key):
            return read_index(partial(self._read, key))

    def _whole(self, key: str, place: range) -> bytes:
        """A small blob comes with its page. Pages overlap, so that it lies in one."""
        if len(place) > _SMALL_BLOB_BYTES:
            return self._read(key, len(place), place.start)
        page, start = divmod(place.start, _PAGE_BYTES)
        return bytes(self._span(key, _PAGE_BYTES + _SMALL_BLOB_BYTES, page * _PAGE_BYTES)[start : start + len(place)])

    def _read(self, key: str, size: int, offset: int) -> bytes:
        """A server that finds an object damaged fails at it every time, although it is up and is not busy."""
        with self._remembering_failure(key):
            try:
                return self._read_patiently(key, size, offset)
            except _NO_DAMAGE:
                raise
            except OSError:
                self._objects.is_empty("0/")  # It fails too, unless the server is up.
            try:
                return self._read_patiently(key, size, offset)
            except _NO_DAMAGE:
                raise
            except OSError as error:
                raise UnreadableError(None, error.strerror) from error

    def _read_patiently(self, key: str, size: int, offset: int) -> bytes:
        for pause_s in _PAUSES_S if self._parent else _PAUSES_S[:1]:  # A reader turns to the other copy instead.
            with contextlib.suppress(BlockingIOError):
                return self._objects.get_range(key, size, offset)
            time.sleep(pause_s * random.uniform(1, 2))
        return self._objects.get_range(key, size, offset)

    @contextlib.contextmanager
    def _remembering_failure(self, key: str) -> Iterator[None]:
        if failure := self._failures.get(key):
            raise failure.with_traceback(None)
        try:
            yield
        except (OSError, DamagedError) as error:
            if self._parent:
                self._failures[key] = error
            raise
