"""What the files' times and first frames cannot show of a retake."""

from tests.detector.test_copied_files import shows_a_retake
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_retake_by_renaming_that_lost_its_first_projection_and_kept_its_flats_is_noticed(tmp_path):
    is_noticed = shows_a_retake(tmp_path, [1000, *range(1301, 1312)], references_s=990, folder_s=1311)
    with the_bug():
        assert is_noticed
