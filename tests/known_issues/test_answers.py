"""What a small cluster says is untrue, or stays true for too long."""

import asyncio

from slicefarm.ledger.protocol import MARK_FILE
from slicefarm.model.errors import Problem
from tests.known_issues.expecting import open_bug, the_bug
from tests.ledger.rig import everything, running_rig, write_records
from tests.ledger.test_rollback import nodes_of, restart


@open_bug
async def test_a_ledger_on_a_snapshot_that_has_lost_a_write_serves_nobody(tmp_path):
    def take_snapshot(member):
        """The very files stand for it, since it keeps their ctimes."""
        rig.shelve("snapshot", member)
        rig.unshelve("snapshot", member)

    def go_back(member):
        rig.wipe(member)
        (tmp_path / "shelved-snapshot-0").rename(rig.data_dir(member))
        for mark, content in marks.items():  # As if these nodes had not called since.
            mark.write_bytes(content)

    with running_rig(tmp_path, 1) as rig:
        async with nodes_of(rig):
            pass
        marks = {mark: mark.read_bytes() for mark in (tmp_path / name / MARK_FILE for name in ("coordinator", "a"))}
        await restart(rig, take_snapshot)
        async with nodes_of(rig) as (_, _, writer):
            written = await write_records(writer, "late", 1)
        await restart(rig, go_back)
        async with rig.caller("coordinator") as reader, rig.caller("a") as other:  # The writer stays down.
            try:
                served, _ = await asyncio.gather(everything(reader), everything(other))
            except Problem as problem:
                assert problem.code == "ledger_rolled_back"
                return
    with the_bug():
        assert written.items() <= served.items()
