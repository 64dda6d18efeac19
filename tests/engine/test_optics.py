import pytest
from msgspec.structs import replace

from slicefarm.engine import check_geometry
from slicefarm.model.errors import Problem
from slicefarm.model.scan import ScanSettings

NAMES = "paganin", "energy_kev", "distance_mm", "pixel_size_um"


def scan(*optics):
    return ScanSettings(rows=8, columns=2048, angles_deg=(0, 90), flats=1, **dict(zip(NAMES, optics, strict=True)))


@pytest.mark.parametrize(
    "optics", [(300, 20, 100, 2), (50, 17, 30, 0.05), (2000, 60, 11_000, 100), (1500, 40, 300, 30), (5, 8, 5, 0.33)]
)
def test_the_optics_of_real_instruments_are_taken(optics):
    check_geometry(scan(*optics))
    check_geometry(replace(scan(*optics), columns=16))


@pytest.mark.parametrize("factor", [1e-3, 1e3])
@pytest.mark.parametrize("name", NAMES[1:])
def test_a_value_that_is_wrong_by_a_thousand_is_refused_by_name(name, factor):
    settings = scan(300, 20, 100, 2)
    with pytest.raises(Problem, match=name.partition("_")[0]):
        check_geometry(replace(settings, **{name: getattr(settings, name) * factor}))
