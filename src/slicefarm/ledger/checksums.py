"""Neither SQLite nor etcd notices a flipped bit in a stored value, so every value carries a checksum."""

import xxhash

_DIGEST_BYTES = 8


class DamagedError(Exception):
    """This node's copy of the ledger cannot be trusted."""


def seal(key: bytes, value: bytes) -> bytes:
    return xxhash.xxh3_64_digest(value, seed=xxhash.xxh3_64_intdigest(key)) + value


def checksum_in(sealed: bytes) -> int:
    return int.from_bytes(sealed[:_DIGEST_BYTES])


def unseal(key: bytes, sealed: bytes) -> bytes:
    value = sealed[_DIGEST_BYTES:]
    if seal(key, value) != sealed:
        raise DamagedError(f"The record {key[:200]!r} fails its checksum.")
    return value
