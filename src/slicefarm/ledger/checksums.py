"""Neither SQLite nor etcd notices a flipped bit in a stored value, so every value carries a checksum."""

import xxhash

_DIGEST_BYTES = 8


class DamagedError(Exception):
    """This node's copy of the ledger cannot be trusted."""


def checksum(key: bytes, *parts: bytes | memoryview) -> bytes:
    """Of the value that the parts make up. Other threads can run meanwhile."""
    digest = xxhash.xxh3_64(seed=xxhash.xxh3_64_intdigest(key))
    for part in parts:
        digest.update(part)
    return digest.digest()


def seal(key: bytes, value: bytes) -> bytes:
    """Puts its `checksum` before it. Values are small, so this keeps the interpreter's lock."""
    return xxhash.xxh3_64_digest(value, seed=xxhash.xxh3_64_intdigest(key)) + value


def checksum_in(sealed: bytes) -> int:
    return int.from_bytes(sealed[:_DIGEST_BYTES])


def unseal(key: bytes, sealed: bytes) -> bytes:
    value = sealed[_DIGEST_BYTES:]
    if seal(key, value) != sealed:
        raise DamagedError(f"The record {key[:200]!r} fails its checksum.")
    return value


def unseal_in_place(key: bytes, sealed: bytes) -> memoryview:
    """For a large value, which is not copied."""
    if checksum(key, value := memoryview(sealed)[_DIGEST_BYTES:]) != sealed[:_DIGEST_BYTES]:
        raise DamagedError(f"The record {key[:200]!r} fails its checksum.")
    return value
