"""What the files' times cannot show of a retake in place."""

import os

from slicefarm.detector.following import sign_of_a_retake
from slicefarm.sources.files import Choices, open_scan
from tests.known_issues.expecting import open_bug, the_bug
from tests.sources.scan_files import tiff_folder


@open_bug
def test_a_followed_retake_that_lost_its_first_projection_does_not_get_the_old_one(tmp_path):
    for path in tiff_folder(tmp_path).iterdir():
        os.utime(path, (0, 1000 if path.name == "proj_0.tif" else 1300))
    with open_scan(tmp_path, Choices()) as scan, the_bug():
        assert sign_of_a_retake(tmp_path, scan)
