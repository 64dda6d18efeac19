"""Open bugs of an archive whose folders are another account's."""

import contextlib
import errno

from slicefarm.model.errors import Problem
from tests.known_issues.expecting import open_bug, the_bug
from tests.store.test_archive_accounts import NAMES, archive, refuse, whole_batches  # noqa: F401


@open_bug
async def test_a_folder_of_second_copies_that_may_not_be_read_is_named_and_the_first_count(archive, monkeypatch):  # noqa: F811
    await archive.write()
    await archive.check()
    folder, check = archive.folder / "second-copies" / "0a", None
    refuse(monkeypatch, "open", *folder.iterdir(), code=errno.EACCES)
    refuse(monkeypatch, "iterdir", folder, code=errno.EACCES)
    with contextlib.suppress(Problem):
        check = await archive.check()
    with the_bug():
        assert check and check.copies == dict.fromkeys(NAMES, 1) and str(folder) in check.trouble
