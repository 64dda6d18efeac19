"""Decoding CBOR without copying its large byte strings, which cbor2 would do three times under the GIL.

A CBOR document is a flat run of heads, of which only strings have a payload. So the large ones can be found without
following its structure, and replaced by references before cbor2 sees it.
"""

from typing import Any

import cbor2

_LARGE_BYTES = 1 << 16
_MOST_HEADS = 1000
_BYTES, _TEXT, _INDEFINITE = 2, 3, 31
_REFERENCE_TAG = 2**64 - 2
_COSTLY_TAGS = (0, 1, 2, 3, 4, 5, 25, 28, 29, 30, 35, 36, 256, 258)
"""Dates, big numbers, references, patterns and sets. None is needed, and a few bytes of some can cost minutes."""


def loads(document: memoryview) -> Any:
    """Large byte strings come as views of `document`. Raises `cbor2.CBORError`."""
    rest, large = _cut(document)
    decoders: dict[int, Any] = dict.fromkeys(_COSTLY_TAGS, lambda *_: None)
    decoders[_REFERENCE_TAG] = lambda place, _: large.get(place)
    return cbor2.loads(rest, semantic_decoders=decoders, max_depth=64)


def _cut(document: memoryview) -> tuple[bytes, dict[int, memoryview]]:
    pieces, large, kept_from, head = list[bytes | memoryview](), dict[int, memoryview](), 0, 0
    for _ in range(_MOST_HEADS):
        if len(document) - head < _LARGE_BYTES:
            break
        major, minor = divmod(document[head], 32)
        if (major, minor) == (_BYTES, _INDEFINITE):  # Its chunks must stay byte strings.
            break
        payload = head + 1 + (1 << (minor - 24) if 24 <= minor <= 27 else 0)
        length = minor if minor < 24 else int.from_bytes(document[head + 1 : payload])
        end = payload + (length if major in (_BYTES, _TEXT) else 0)
        if major == _BYTES and length >= _LARGE_BYTES and end <= len(document):
            pieces += [document[kept_from:head], cbor2.dumps(cbor2.CBORTag(_REFERENCE_TAG, head))]
            large[head], kept_from = document[payload:end], end
        head = end
    return b"".join([*pieces, document[kept_from:]]), large
