"""Nothing tells a plain folder from a mount point that is listed nowhere, and lies beside the stores."""

import contextlib

from tests.known_issues.expecting import open_bug, the_bug
from tests.system.scans import random_scan
from tests.system.test_retention import archive, blobs_on
from tests.waiting import eventually


@open_bug
def test_no_scan_moves_to_a_mount_point_that_was_bare_at_the_first_start(start_farm, tmp_path):
    (mount_point := tmp_path / "archive").mkdir()
    farm = start_farm(archive_dir=mount_point)
    farm.run(scan := random_scan())
    archive(farm, scan)
    with contextlib.suppress(AssertionError):
        eventually(lambda: not blobs_on(farm))
    mount_point.rename(tmp_path / "hidden beneath the mount")
    mount_point.mkdir()
    frames = [blob for blob in blobs_on(farm) if blob.name.startswith("projections.")]
    with the_bug():
        assert frames or list(mount_point.rglob("projections.*"))
