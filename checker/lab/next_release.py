"""A release to upgrade to, made from a copy of this one.

It has one more cluster version, more fields in its messages and headers, and another engine. Once the upgrade has been
finalised, it writes the ledger in a format that this release refuses.
"""

import re
import shutil
from pathlib import Path

import slicefarm

NAME, ENGINE = "slicefarm next", "fourier-next"

_ADDED = {
    "model/versions.py": "KNOWN = Span(KNOWN.newest, KNOWN.newest + 1)",
    "model/recipe.py": f"SOFTWARE = {NAME!r}",
    "model/engines.py": f"""
class AsBefore(ScanSettings, frozen=True): ...

_CLASSES[VERSIONS[max(VERSIONS)]] = AsBefore
VERSIONS[max(VERSIONS) + 1] = {ENGINE!r}
""",
    "model/records.py": "check_format = lambda found, check=check_format: check(found - 1)",
    "coordinator/node.py": """
from msgspec.msgpack import encode as _encode
from slicefarm.coordinator.core import catalog as _catalog, writes as _writes
from slicefarm.net.handshake import Handshake as _Handshake

def _learn(self, in_force, learn=_Handshake.learn):
    learn(self, in_force)
    if in_force == self.offer.span.newest:
        _catalog.FORMAT = _writes.FORMAT + 1
        _writes.FORMAT_MARK[_writes.FORMAT_KEY] = _encode(_catalog.FORMAT)

_Handshake.learn = _learn
""",
}
_OTHER_BYTES = {
    "engine/sweeps.py": """
from msgspec.structs import replace as _replace

def _begin(self, settings, *arguments, begin=Sums.__init__, **options):
    is_new = type(settings) is ScanSettings
    begin(self, _replace(settings, filter="hann") if is_new else settings, *arguments, **options)

Sums.__init__ = _begin
"""
}
_WITH_A_NEW_FIELD = {
    "model/messages/workers.py": ["WorkerReport", "WorkerOrders", "ScanNews"],
    "model/messages/stores.py": ["StoreReport", "StoreOrders"],
    "model/records.py": ["Header"],
}


def write_next_release(folder: Path, other_bytes: bool) -> Path:
    """Returns the folder, for PYTHONPATH. Without `other_bytes`, its engine differs only in name."""
    package = shutil.copytree(Path(slicefarm.__file__).parent, folder / "slicefarm")
    for file, text in (_ADDED | (_OTHER_BYTES if other_bytes else {})).items():
        (package / file).write_text(f"{(package / file).read_text()}\n{text}\n")
    for file, structs in _WITH_A_NEW_FIELD.items():
        bodies = rf"^class (?:{'|'.join(structs)})\(.*\n(?:(?: .*)?\n)+"
        text, found = re.subn(bodies, r'\g<0>    novelty: str = "new"\n', (package / file).read_text(), flags=re.M)
        assert found == len(structs), f"{file} lacks one of {structs}"
        (package / file).write_text(text)
    return folder
