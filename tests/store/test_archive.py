import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock

from aiohttp import web
from aiohttp.test_utils import TestServer

from slicefarm.archive.folder import FolderArchive
from slicefarm.archive.scans import check_and_mend
from slicefarm.blobs.format import pack_blocks
from slicefarm.blobs.protocol import ArchiveCheck, ArchiveRequest
from slicefarm.ledger.places import LedgerPlaces
from slicefarm.model.nodes import LedgerNode
from slicefarm.net.calls import call, open_session
from slicefarm.store.archiving.service import ArchiveService
from slicefarm.store.keeping.disk import Disk


async def test_on_a_slow_file_system_a_batch_is_cut_short_and_what_was_done_counts(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "slicefarm.store.archiving.service.time", SimpleNamespace(monotonic=itertools.count(step=2).__next__)
    )
    names = [f"projections.{row}.ab" for row in range(5)]
    disk = Disk(tmp_path / "store", print, print)
    disk.write("0a", {name: pack_blocks(name, b"pixels!!") for name in names})
    (tmp_path / "archive").mkdir()
    (tmp_path / "archive/identity-0").touch()
    app = web.Application()
    ledgers = LedgerPlaces([LedgerNode(name="l", port=1, data_dir="l")])
    app.add_routes(ArchiveService(FolderArchive(tmp_path / "archive"), disk, ledgers, AsyncMock()).routes())
    async with TestServer(app) as server, open_session("token") as session:
        request = ArchiveRequest("0a", names)
        await call(session, str(server.make_url("/archive/identity-0/writes")), request, type(None), 5)
        check = await call(session, str(server.make_url("/archive/identity-0/checks")), request, ArchiveCheck, 5)
        assert check.copies == dict.fromkeys(names[:2], 2)
    assert sorted(file.name for file in tmp_path.glob("archive/0a/*")) == names[:2]


def test_a_check_of_the_manifest_removes_abandoned_drafts_and_a_live_writer_begins_again(tmp_path, monkeypatch):
    name, archive = "manifest.0.ab", FolderArchive(tmp_path)
    (folder := tmp_path / "0a").mkdir()
    for stray in ("draft-0123456789abcdef", "draft-of-my-paper"):
        (folder / stray).touch()

    def write_during_a_check(draft, content):
        monkeypatch.undo()
        draft.write_bytes(content)
        check_and_mend(archive, "0a", [name], None)

    monkeypatch.setattr("slicefarm.archive.folder.write_synced", write_during_a_check)
    archive.put(f"0a/{name}", pack_blocks(name, b"manifest"))
    assert sorted(file.name for file in folder.iterdir()) == ["draft-of-my-paper", name]
