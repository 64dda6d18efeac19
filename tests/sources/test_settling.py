"""Which frames of a file that is being written count as whole."""

import random
from types import SimpleNamespace

import pytest
import tifffile

from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.further_axes import Selection
from slicefarm.sources.files.growing import GrowingScan
from slicefarm.sources.files.settling import SettledTiffs, Succession
from tests.sources.scan_files import ANGLES, FLATS, PROJECTIONS


@pytest.mark.parametrize("seed", range(20))
def test_the_frame_that_is_being_written_is_never_whole_although_the_writer_moves_on_during_a_look(seed):
    rng, succession, begun = random.Random(seed), Succession(), ["darks"]
    for _ in range(100):
        look = {}
        for kind in FRAME_KINDS:
            begun += rng.choices(FRAME_KINDS, k=rng.choice([0, 0, 0, 1, 2]))
            look[kind] = begun.count(kind)
        assert all(count <= begun[:-1].count(kind) for kind, count in succession.whole(look).items())


def test_the_last_flat_turns_whole_while_projections_go_on():
    succession = Succession()
    *_, whole = (succession.whole({"flats": 4, "projections": count}) for count in (2, 3, 4))
    assert whole == {"flats": 4, "projections": 3}


def test_a_tiff_that_has_its_full_size_but_ends_in_zeros_must_rest_first(tmp_path, monkeypatch):
    clock = SimpleNamespace(now_s=0.0)
    clock.monotonic, clock.sleep = lambda: clock.now_s, lambda wait_s: setattr(clock, "now_s", clock.now_s + wait_s)
    monkeypatch.setattr("slicefarm.sources.files.settling.time", clock)
    tifffile.imwrite(whole := tmp_path / "a.tif", FLATS[0])
    tifffile.imwrite(sized := tmp_path / "b.tif", shape=(5, 7), dtype="u2")
    (tiffs := SettledTiffs(Selection())).refresh(tmp_path)
    assert all(tiffs.frames(whole)) and tiffs.frames(sized) == [None]
    clock.sleep(3)
    tiffs.refresh(tmp_path)
    assert all(tiffs.frames(sized))


def test_a_folders_list_of_angles_stays_its_plan_once_the_frames_have_caught_up(tmp_path):
    (tmp_path / "angles.txt").write_text("\n".join(map(str, ANGLES)))
    tifffile.imwrite(tmp_path / "flat_0.tif", FLATS[0])
    growing = GrowingScan(tmp_path, Choices(), {})
    for index, frame in enumerate(PROJECTIONS):
        tifffile.imwrite(tmp_path / f"proj_{index}.tif", frame)
        assert index < 2 or growing.survey().plan.settings.angles == len(ANGLES)
