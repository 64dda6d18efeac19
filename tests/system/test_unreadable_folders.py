"""A scan's folders that are there, but that the stores cannot read."""

from tests.system.scans import random_scan
from tests.system.test_loss import blobs_on, settled
from tests.waiting import eventually


def test_a_manifest_in_folders_that_cannot_be_read_is_unreachable_and_not_lost(start_farm, tmp_path):
    settled(farm := start_farm(stores=2), scan := random_scan())
    folders = {copy.folder: tmp_path / str(n) for n, copy in enumerate(blobs_on(farm))}
    for name in (names := ("coordinator-0", "store-0", "store-1")):
        farm.kill(name)
    for folder, aside in folders.items():
        folder.rename(aside)
        folder.symlink_to(folder)  # Unlike a mode, that stops root too.
    for name in reversed(names):
        farm.restart(name)
    eventually(lambda: (told := farm.cluster())["unreachable_scans"] or told["lost_scans"])
    assert not farm.cluster()["lost_scans"]
    for folder, aside in folders.items():
        folder.unlink()
        aside.rename(folder)
    eventually(lambda: not farm.cluster()["unreachable_scans"])
    farm.check(scan)
