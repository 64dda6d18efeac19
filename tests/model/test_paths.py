import pytest

from slicefarm.model.paths import exists, is_dir, is_file


def test_what_is_at_a_path(tmp_path):
    (file := tmp_path / "file").touch()
    (link := tmp_path / "link").symlink_to("gone")
    assert [(exists(path), is_file(path), is_dir(path)) for path in (file, tmp_path, link, file / "below")] == [
        (True, True, False),
        (True, False, True),
        (False, False, False),
        (False, False, False),
    ]
    assert exists(link, follow_symlinks=False)


@pytest.mark.parametrize("ask", [exists, is_file, is_dir])
def test_an_error_is_not_taken_for_absence(tmp_path, ask):
    with pytest.raises(OSError, match="too long"):
        ask(tmp_path / ("x" * 300))
