"""`slicefarm watch`."""

import shutil

from tests.known_issues.expecting import open_bug, the_bug
from tests.system.farm import scan_path
from tests.system.test_watching import watch  # noqa: F401


@open_bug
def test_a_new_acquisition_with_the_name_of_a_scan_that_is_gone_is_sent_without_the_cache(watch, tmp_path):  # noqa: F811
    watch.write("a.h5", 1)
    assert watch.once().returncode == 0
    watch.farm.ask("DELETE", scan_path(f"{watch.group}/a"))
    shutil.rmtree(tmp_path / "cache")
    watch.write("a.h5", 2)
    watch.once()
    with the_bug():
        assert "complete" in watch.scans().values()
