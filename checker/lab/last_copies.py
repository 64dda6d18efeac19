"""Attacks on the proofs that the cluster waits for before it erases a copy.

Each leaves a blob's only sound copy in a place that the cluster is about to clear, and rots the two that it counts on.
The cluster passes by mending those. If it trusts them unread, the damage stays for ever.
"""

import random
from collections import defaultdict
from pathlib import Path

from checker.lab.copies import StoredCopy, copies_in

_Copies = defaultdict[tuple[str, str], list[StoredCopy | Path]]


def leave_last_copies(
    stores: list[Path], spare: Path, archive: Path, rng: random.Random
) -> dict[StoredCopy | Path, bytes]:
    """On the `spare` store: a third copy, and a leftover of an archived scan. Returns what was damaged."""
    stored, archived = _Copies(list), _Copies(list)
    for held in sorted(copy for store in stores if store != spare for copy in copies_in(store)):
        stored[held.folder.name, held.name].append(held)
    for file in sorted(archive.glob("**/*.*.*")):
        archived[file.parent.name, file.name].append(file)
    damaged: dict[StoredCopy | Path, bytes] = {}
    for pairs in (stored, archived):
        keys = [key for key, copies in pairs.items() if len(copies) == 2]
        # A slice could be computed again, which would hide its loss.
        if frames := [key for key in keys if key[1].startswith("projections")] or keys:
            scan_id, name = key = rng.choice(frames)
            (folder := spare / "blobs" / scan_id).mkdir(exist_ok=True)
            (folder / name).write_bytes(sound := pairs[key][0].read_bytes())
            for copy in pairs[key]:
                damaged[copy] = sound[:-1] + bytes([sound[-1] ^ 1])
                copy.write_bytes(damaged[copy])
    return damaged
