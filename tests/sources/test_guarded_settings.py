from msgspec.structs import replace

from slicefarm.sources.files import Choices
from slicefarm.sources.files.comparison import Guard
from tests.sources.scan_files import dxchange


def test_a_setting_that_the_reader_adds_is_no_change_of_the_file(h5):
    with Guard(dxchange(h5), Choices()) as guard:
        opened = guard.source.settings
        guard.source.settings = replace(opened, center_guess=3.0)
        guard.confirm()
        assert guard.source.settings.angles_deg == opened.angles_deg
