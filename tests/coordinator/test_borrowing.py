from unittest.mock import Mock

from slicefarm.model.recipe import Origin
from tests.coordinator.stage import Stage, settings


def test_a_takeover_walks_over_an_original_s_frames_once_however_many_reruns_it_has(monkeypatch):
    stage = Stage()
    for name, angles in ("g/a", 40), ("g/b", 50):
        stage.save(source := stage.accept(name, settings(angles=angles)))
        stage.farm.catalog.save_records(source, source.records)
        for number in range(5):
            stage.rerun(f"{name}{number}", source, center=5 + number)
    stage.settle()
    walk = Mock(wraps=Origin.frame_slots)
    monkeypatch.setattr(Origin, "frame_slots", lambda origin, settings: walk(origin, settings))
    stage.fail_over()
    reruns = [scan for scan in stage.farm.catalog.open.values() if scan.origin]
    assert (len(reruns), walk.call_count) == (10, 2)
    for scan in reruns:
        assert (scan.inputs, scan.frames_after(0)[0]) == (scan.source.inputs, scan.source.frames_after(0)[0])
