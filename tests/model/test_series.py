import itertools
from typing import Any

import msgspec
import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Rerun
from slicefarm.model.scan import MAX_PROJECTIONS, ScanSettings
from slicefarm.model.windowing import Windowing


def series(**changes: Any) -> ScanSettings:
    usual = {"angle_start_deg": 10, "angle_step_deg": 1.5, "max_projections": 1000, "window": 120}
    return ScanSettings(rows=4, columns=32, flats=2, **usual | changes)


def test_window_arithmetic_agrees_with_counting() -> None:
    for window, stride, first, projections in itertools.product((1, 3, 4), (1, 3, 7), (0, 2), range(14)):
        every = [range(k, k + window) for k in range(first, projections - window + 1, stride)]
        windowing = Windowing(window, stride, 99, first).within(projections)
        assert [windowing.projections_of(k) for k in range(windowing.count)] == every
        for index in range(projections):
            assert list(windowing.volumes_with(index)) == [k for k, each in enumerate(every) if index in each]


def test_a_volume_is_the_ordinary_scan_of_its_angles_less_whole_turns() -> None:
    settings = series(stride=80, max_projections=MAX_PROJECTIONS, center=15.0)
    assert settings.volume(1) == ScanSettings(
        rows=4, columns=32, flats=2, center=15.0, angles_deg=tuple(130 + 1.5 * k for k in range(120))
    )
    assert settings.volume(1_200_001) == settings.volume(1)
    assert settings.volume(1).windowing == Windowing(120, 120, 1)


def test_settings_survive_json_and_an_ordinary_scan_names_no_field_of_a_series() -> None:
    assert msgspec.json.decode(msgspec.json.encode(series()), type=ScanSettings) == series(stride=120)
    assert b"window" not in msgspec.json.encode(series().volume(0))


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"window": msgspec.UNSET}, "lacks window"),
        ({"window": 1001}, "window is 1001"),
        ({"stride": 0}, "stride is 0"),
        ({"angle_step_deg": 0}, "angle_step_deg"),
        ({"angle_start_deg": float("nan")}, "angle_start_deg"),
        ({"max_projections": MAX_PROJECTIONS + 1}, "max_projections"),
        ({"angles_deg": (0, 1)}, "either angles_deg"),
        ({"closing_flats": 1}, "closing_flats"),
        ({"first_projection": 881}, "first_projection"),
        ({"center": 40}, "center is 40"),
    ],
)
def test_a_bad_series_is_refused_by_name(changes: dict[str, Any], words: str) -> None:
    with pytest.raises(Problem, match=words):
        series(**changes)


def test_a_later_window_brings_its_own_stride() -> None:
    assert Rerun(stride=5, volumes=3).then(Rerun(window=9)).windows == {"window": 9, "stride": 9, "volumes": 3}
