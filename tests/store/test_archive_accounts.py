"""Files in the archive that are another account's. The refusals are made up, since root would meet none."""

import errno
import os
from pathlib import Path
from types import NoneType, SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from slicefarm.archive.folder import FolderArchive
from slicefarm.blobs.format import pack_blocks
from slicefarm.blobs.protocol import ARCHIVE_DESCRIPTION, ArchiveCheck, ArchiveErasure, ArchiveRequest
from slicefarm.ledger.places import Places
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.calls import call, open_session
from slicefarm.net.server import problem_response
from slicefarm.store.archiving.service import ArchiveService
from slicefarm.store.keeping.disk import Disk

NAMES = [f"projections.{row}.ab" for row in range(3)]
ORIGINAL, COPY, CLONE = (Places({path}, {"ledger": {seal}}, attending={"t": 1}) for path, seal in ("aa", "bb", "ac"))


@web.middleware
async def answer_problems(request, handler):
    try:
        return await handler(request)
    except Problem as problem:
        return problem_response(problem)


@pytest.fixture
async def archive(tmp_path):
    disk = Disk(tmp_path / "store", print, print)
    disk.write("0a", {name: pack_blocks(name, b"pixels!!") for name in NAMES})
    (folder := tmp_path / "archive").mkdir()
    (identity := folder / "identity-0").touch()
    app, ledgers = web.Application(middlewares=[answer_problems]), SimpleNamespace()
    app.add_routes(ArchiveService(FolderArchive(folder), disk, ledgers, require_served := AsyncMock()).routes())
    async with TestServer(app) as server, open_session("token") as session:

        async def ask(action, request, places=ORIGINAL, answer=NoneType):
            ledgers.current = lambda: places
            return await call(session, str(server.make_url(f"/archive/identity-0/{action}")), request, answer, 60)

        yield SimpleNamespace(
            folder=folder,
            require_served=require_served,
            identity=identity,
            write=lambda: ask("writes", ArchiveRequest("0a", NAMES)),
            check=lambda: ask("checks", ArchiveRequest("0a", NAMES, b"{}"), answer=ArchiveCheck),
            erase=lambda places: ask("erasures", ArchiveErasure("0a", False, ("t", 1)), places),
        )


@pytest.fixture(autouse=True)
def whole_batches(monkeypatch):
    monkeypatch.setattr("slicefarm.store.archiving.service.for_a_while", iter)


def refuse(patch, method, *files, code=errno.EPERM):
    allowed, refused = getattr(Path, method), {file.resolve() for file in files}

    def guarded(path, *more, **options):
        if (more[0] if method == "replace" else path).resolve() in refused:
            raise OSError(code, os.strerror(code))
        return allowed(path, *more, **options)

    patch.setattr(Path, method, guarded)


async def test_nothing_is_archived_until_the_identity_file_can_name_its_cluster(archive, monkeypatch):
    with monkeypatch.context() as patch:
        refuse(patch, "replace", archive.identity)
        with pytest.raises(Problem, match=f"cannot replace {archive.identity}"):
            await archive.write()
    assert not (archive.folder / "0a").exists()
    await archive.write()
    refuse(monkeypatch, "replace", archive.identity)
    assert (await archive.check()).copies == dict.fromkeys(NAMES, 2)


@pytest.mark.parametrize(("code", "words"), [(errno.EPERM, "cannot replace"), (errno.ENOSPC, "names no cluster")])
async def test_an_archive_that_cannot_note_its_owner_is_mended_and_not_erased(archive, monkeypatch, code, words):
    await archive.write()
    archive.identity.write_bytes(b"")
    refuse(monkeypatch, "replace", archive.identity, code=code)
    with pytest.raises(Problem, match=words):
        await archive.erase(COPY)
    assert (await archive.check()).copies == dict.fromkeys(NAMES, 2)


async def test_the_operators_word_makes_room_in_a_full_archive_but_is_not_taken_where_it_could_never_be_noted(
    archive, monkeypatch
):
    await archive.write()
    (archive.folder / "sole-owner").touch()
    refuse(monkeypatch, "replace", archive.identity)
    with pytest.raises(Problem, match="cannot replace"):
        await archive.erase(CLONE)
    archive.identity.write_bytes(b"")
    refuse(monkeypatch, "replace", archive.identity, code=errno.ENOSPC)
    await archive.erase(ORIGINAL)
    assert not (archive.folder / "0a").exists()


async def test_an_operators_word_that_cannot_be_removed_counts_once_for_each_touch(archive, monkeypatch):
    (word := archive.folder / "sole-owner").touch()
    os.utime(word, (1000, 1000))
    refuse(monkeypatch, "unlink", word)
    await archive.write()
    with pytest.raises(Problem, match=r"as in a clone.*touch it"):
        await archive.erase(CLONE)
    word.touch()
    await archive.erase(CLONE)
    assert not (archive.folder / "0a").exists()


@pytest.mark.parametrize("name", [NAMES[0], ARCHIVE_DESCRIPTION])
async def test_a_file_that_may_not_be_read_is_named_and_kept_and_the_others_are_mended(archive, monkeypatch, name):
    await archive.write()
    await archive.check()
    (missing := archive.folder / "0a" / NAMES[2]).unlink()
    (file := archive.folder / "0a" / name).write_bytes(b"not for the stores")
    with monkeypatch.context() as patch:
        refuse(patch, "open", file, code=errno.EACCES)
        check = await archive.check()
    assert check.copies == {each: 1 if each == name else 2 for each in NAMES} and not check.forbidden
    assert str(file) in check.trouble
    assert missing.exists() and file.read_bytes() == b"not for the stores"


async def test_a_last_copy_that_may_not_be_read_is_told_from_a_lost_one(archive, monkeypatch):
    await archive.write()
    (archive.folder / "0a" / NAMES[1]).unlink()
    refuse(monkeypatch, "open", archive.folder / "0a" / NAMES[0], code=errno.EACCES)
    check = await archive.check()
    assert list(check.copies.values()) == [0, 0, 2] and list(check.forbidden) == NAMES[:1]


@pytest.mark.parametrize("code", [errno.EACCES, errno.ESTALE])
@pytest.mark.parametrize("tree", ["", "second-copies"])
async def test_a_folder_that_cannot_be_read_is_named_and_the_other_copies_count(archive, monkeypatch, tree, code):
    await archive.write()
    await archive.check()
    folder = archive.folder / tree / "0a"
    refuse(monkeypatch, "open", *folder.iterdir(), code=code)
    refuse(monkeypatch, "iterdir", folder, code=code)
    check = await archive.check()
    assert check.copies == dict.fromkeys(NAMES, 1) and str(folder) in check.trouble and not check.forbidden


async def test_a_store_that_the_ledger_does_not_serve_erases_nothing_even_on_the_operators_word(archive):
    await archive.write()
    (archive.folder / "sole-owner").touch()
    archive.require_served.side_effect = unavailable("The ledger is another.")
    with pytest.raises(Problem, match="is another"):
        await archive.erase(ORIGINAL)
    assert (archive.folder / "0a" / NAMES[0]).exists()
