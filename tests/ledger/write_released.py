"""Makes a fixture of a ledger's folders and a caller's mark, as a release left them after a restart and a crash.

PYTHONPATH=RELEASE/src python -m tests.ledger.write_released MEMBERS tests/ledger/released/VERSION-MEMBERS.tar.xz
"""

import asyncio
import sys
import tarfile
import tempfile
from pathlib import Path

from tests.ledger.rig import running_rig, write_records


def without_spare_room(entry):
    entry.uname = entry.gname = ""
    return None if entry.name.endswith(("reserve", ".tmp", ":0")) else entry


async def main(members, file):
    with tempfile.TemporaryDirectory() as folder, running_rig(Path(folder), members) as rig:
        for prefix in ("first", "second"):
            await rig.serving()
            async with rig.caller() as ledger:
                await write_records(ledger, prefix, 5)
            rig.kill(*rig.members)
            rig.start(*rig.members * (prefix == "first"))
        with tarfile.open(file, "w:xz") as archive:
            for path in [*map(rig.data_dir, rig.members), rig.folder / "caller"]:
                archive.add(path, path.name, filter=without_spare_room)


if __name__ == "__main__":
    asyncio.run(main(int(sys.argv[1]), sys.argv[2]))
