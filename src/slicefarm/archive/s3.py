"""An archive's objects in a bucket on S3.

The client knows only what the access file says. It ignores `~/.aws`, AWS's variables and proxies, and so never looks
for keys or a region elsewhere, such as at an instance's metadata service.
"""

import contextlib
import errno
import functools
import os
import re
import secrets
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from typing import Any

from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from botocore.httpsession import create_urllib3_context, get_cert_path
from botocore.parsers import ResponseParserError
from botocore.session import Session
from cachetools.func import ttl_cache
from urllib3 import PoolManager, Timeout
from urllib3.exceptions import HTTPError

from slicefarm.archive.objects import Archive
from slicefarm.blobs.format import Bytes
from slicefarm.model.buckets import S3Access, bucket_and_prefix, is_url

_CONNECT_S, _SILENCE_S = 5, 20
_ERRNOS: dict[str | int, int] = {"NoSuchKey": errno.ENOENT, 403: errno.EACCES}
_ERRNOS |= dict.fromkeys(["QuotaExceeded", "XMinioAdminBucketQuotaExceeded", 507], errno.EDQUOT)
_ERRNOS |= {429: errno.EAGAIN, 503: errno.EAGAIN, "SlowDownRead": errno.EREMOTEIO}  # The last is MinIO's for damage.
_ERRNOS |= dict.fromkeys(["PreconditionFailed", "ConditionalRequestConflict"], errno.EEXIST)
"""By S3's code, or else by the status. A 404 with no such code, as from a proxy, says nothing about an object."""


class S3Archive(Archive):
    reads_at_once, question = 16, "Are its prefix and the endpoint in s3_access right?"

    def __init__(self, location: str, access: Callable[[], S3Access]) -> None:
        """`access` is asked at each use, so that keys can change while the store runs."""
        (self._bucket, self._prefix), self._access = bucket_and_prefix(location), access
        self.location = location.rstrip("/")

    @contextlib.contextmanager
    def opened(self) -> Iterator[Archive]:
        access = self._access()
        yield S3Archive(self.location, lambda: access)

    def try_out(self, key: str) -> None:
        self.put(key, b"probe")
        if key not in self.names():
            raise OSError(errno.ENOTSUP, "Its server does not list an object as soon as it is written")
        self.get_range(key, 2, 1)
        if not self.put_if(key, b"probe", b"swapped"):
            raise OSError(errno.ENOTSUP, "Its server refuses a write whose If-Match has the object's own ETag")
        with contextlib.suppress(FileExistsError):
            self._call("put_object", key, IfMatch='"0"')
            raise OSError(errno.ENOTSUP, "Its server ignores If-Match, which keeps two clusters from owning it")

    def put(self, key: str, content: Bytes) -> None:
        self._call("put_object", key, Body=bytes(content))

    def get(self, key: str) -> bytes:
        return bytes(self._call("get_object", key)["Body"])

    def get_range(self, key: str, size: int, offset: int) -> bytes:
        """A re-run asks for thousands in one object. So they share a signed URL, and skip botocore's costly client."""
        access, asked = self._access(), {"Range": f"bytes={offset}-{offset + max(0, size - 1)}"}
        with _as_os_error():
            answer = _pool(access).request(
                "GET", _signed(access, self._bucket, self._prefix + key), headers=asked, redirect=False
            )
        if answer.status >= 300 and answer.status != HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE:
            code = re.search(rb"<Code>(\w+)<", answer.data)
            raise _refusal(answer.status, code[1].decode() if code else str(answer.reason))
        if answer.status == HTTPStatus.OK and answer.data:
            raise OSError(errno.EPROTO, "Its server did not send the range that was asked for")
        return answer.data[:size] if answer.status == HTTPStatus.PARTIAL_CONTENT else b""

    def names(self, prefix: str = "") -> list[str]:
        keys, whole = list[str](), self._prefix + prefix
        with _as_os_error():
            pages = _client(self._access()).get_paginator("list_objects_v2")
            for page in pages.paginate(Bucket=self._bucket, Prefix=whole, Delimiter="/"):
                if "IsTruncated" not in page:
                    raise OSError(errno.EPROTO, "Its endpoint does not answer as S3 does")
                keys += [each["Key"] for each in page.get("Contents", ())]
                keys += [each["Prefix"] for each in page.get("CommonPrefixes", ())]
        return [name for key in keys if (name := key.removeprefix(whole).rstrip("/"))]

    def delete(self, key_or_prefix: str) -> None:
        """Servers disagree on the checksum of a request for several, so each has its own."""
        names = self.names(key_or_prefix) if key_or_prefix.endswith("/") else []
        with ThreadPoolExecutor(self.reads_at_once) as pool:
            list(pool.map(lambda name: self._call("delete_object", key_or_prefix + name), names))
        self._call("delete_object", key_or_prefix)  # Tools that copy folders may leave an object for each.

    def modified_ns(self, key: str) -> int | None:
        """Only small objects are asked for. The 404 to a HEAD would not tell a missing one from a proxy's error."""
        try:
            return int(self._call("get_object", key)["LastModified"].timestamp()) * 10**9
        except FileNotFoundError:
            return None

    def put_if(self, key: str, old: bytes, new: bytes) -> bool:
        with contextlib.suppress(FileExistsError, FileNotFoundError):
            if (present := self._call("get_object", key))["Body"] == old:
                self._call("put_object", key, Body=new, IfMatch=present["ETag"])
                return True
        return False

    def sync(self, *prefixes: str) -> None:
        """S3 answers a put only once it lasts."""

    def abort_puts(self, prefix: str) -> None:
        """One that is cut short leaves nothing."""

    def is_copy_of(self, location: str, key: str) -> bool | None:
        """It looks only on its own server. A bucket may have several names there, but a new object shows under all."""
        with contextlib.suppress(OSError):
            if is_url(location) and (other := S3Archive(location, self._access)).modified_ns(key) is not None:
                return other.location != self.location and self._is_apart_from(other)
        return None

    def _is_apart_from(self, other: Archive) -> bool:
        self.put(probe := f".probe-{secrets.token_hex(8)}", b"")
        try:
            return other.modified_ns(probe) is None
        finally:
            self.delete(probe)

    def _call(self, operation: str, key: str, **arguments: object) -> dict[str, Any]:
        with _as_os_error():
            request = getattr(_client(self._access()), operation)
            answer: dict[str, Any] = request(Bucket=self._bucket, Key=self._prefix + key, **arguments)
            if "Body" in answer:
                answer["Body"] = answer["Body"].read()
        if operation != "delete_object" and "ETag" not in answer:
            raise OSError(errno.EPROTO, "Its endpoint does not answer as S3 does")
        return answer


@contextlib.contextmanager
def _as_os_error() -> Iterator[None]:
    try:
        yield
    except ClientError as error:
        told, status = error.response.get("Error", {}), error.response["ResponseMetadata"]["HTTPStatusCode"]
        raise _refusal(status, told.get("Code"), told.get("Message")) from error
    except (BotoCoreError, ResponseParserError, HTTPError, ValueError) as error:
        raise OSError(errno.EHOSTUNREACH, f"{error!s:.300}".rstrip(".")) from error


def _refusal(status: int, code: str, message: str | None = None) -> OSError:
    number = _ERRNOS.get(code) or _ERRNOS.get(status, errno.EREMOTEIO)
    detail = f"Its server answers {status}, {str(message or code).rstrip('.'):.200}"
    if status in (400, 403) and number != errno.EDQUOT:
        detail += ". Check the keys and region in s3_access, their rights, and the clock"
    return OSError(number, detail)


@ttl_cache(maxsize=4096, ttl=300)
def _signed(access: S3Access, bucket: str, key: str) -> str:
    return str(_client(access).generate_presigned_url("get_object", {"Bucket": bucket, "Key": key}, ExpiresIn=3600))


@functools.lru_cache(2)
def _pool(access: S3Access) -> PoolManager:
    timeout, roots = Timeout(connect=_CONNECT_S, read=_SILENCE_S), get_cert_path(access.authority or True)
    tls = {"ssl_context": create_urllib3_context(), "ca_certs": roots}  # It trusts just what botocore's client does.
    return PoolManager(maxsize=3 * S3Archive.reads_at_once, timeout=timeout, retries=False, **tls)


@functools.lru_cache(2)
def _client(access: S3Access) -> Any:
    unset = {name: (None, None, default, None) for name, (_, _, default, _) in Session.SESSION_VARIABLES.items()}
    session = Session(unset | dict.fromkeys(["config_file", "credentials_file"], (None, None, os.devnull, None)))
    return session.create_client(
        "s3",
        access.region,
        endpoint_url=access.endpoint,
        aws_access_key_id=access.access_key,
        aws_secret_access_key=access.secret_key,
        verify=access.authority or True,
        config=Config(
            proxies={},
            s3={"addressing_style": "path"},
            signature_version="s3v4",
            connect_timeout=_CONNECT_S,
            read_timeout=_SILENCE_S,
            retries={"total_max_attempts": 2},  # The leader, workers and readers all try again too.
            max_pool_connections=3 * S3Archive.reads_at_once,
            request_checksum_calculation="when_required",  # Many servers lack the newer ones. Blobs have their own.
            response_checksum_validation="when_required",
        ),
    )
