"""A worker makes its chunks smaller as they get slower, so no chunk may cost as much as the whole scan's angles."""

from benchmarks.scenes import turn
from slicefarm.engine.bad_projections import Screen
from tests.engine.scans import slices_of
from tests.engine.test_bad_frames import scan, spoil


def test_neighbours_of_bad_frames_are_not_sought_again_for_each_frame(monkeypatch):
    settings, frames = scan(rows=2, columns=32, angles_deg=turn(180, 600))
    spoil(frames, "projections", list(range(70, 600, 3)), "dark")
    expected, searches, neighbours = slices_of(settings, frames, chunk=600), [], Screen._neighbours
    monkeypatch.setattr(Screen, "_neighbours", lambda screen, row: searches.append(row) or neighbours(screen, row))
    assert slices_of(settings, frames, chunk=1).tobytes() == expected.tobytes()
    assert 0 < len(searches) < 20
