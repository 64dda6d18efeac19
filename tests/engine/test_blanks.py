import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.scenes import Scene, turn
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.blanks import blank_digest, skipping_blanks
from slicefarm.model.engines import for_engine
from slicefarm.model.records import Header, Record
from tests.engine.scans import frames_of, slices_of

SCENE = Scene(rows=1, columns=96, angles_deg=turn(180, 300), grains=8)
SETTINGS = replace(SCENE.settings, center=SCENE.center)


def with_zeros(settings, projections, **options):
    return skipping_blanks(settings, [settings.position("projections", index) for index in projections], **options)


def test_lone_projections_of_zeros_change_no_setting_and_so_restart_no_sum():
    assert with_zeros(SETTINGS, range(0, 300, 10)) == SETTINGS
    assert with_zeros(SETTINGS, [7, 20, 21]).skip_projections == (20, 21)
    assert with_zeros(SETTINGS, [7], lone_too=True).skip_projections == (7,)
    assert with_zeros(replace(SETTINGS, keep_bad_frames=True), [7]).skip_projections == (7,)


def test_a_stored_scan_keeps_the_rule_of_its_engine_until_it_adopts_the_new_one():
    records = {"projections/7": Record(blank_digest(1, SETTINGS.row_bytes), ("a", "b"))}
    scan = Scan("g/a", Header("id", "active", 1, "fourier-5:0"), SETTINGS, records)
    assert scan.recipe().settings.skip_projections == (7,)
    scan.header = replace(scan.header, engine="fourier-6:0")
    assert scan.recipe().settings == for_engine("fourier-6", SETTINGS)


@pytest.mark.parametrize("recipe", [{}, {"remove_rings": True}])
def test_the_engine_does_as_well_without_them_as_if_they_were_skipped(recipe):
    frames, zeros, settings = frames_of(SCENE), [0, *range(50, 290, 20), 299], replace(SETTINGS, **recipe)
    frames["projections"][zeros] = 0
    left_out, skipped = (slices_of(some, frames) for some in (settings, with_zeros(settings, zeros, lone_too=True)))
    assert np.std(left_out - skipped) < 0.01 * np.std(skipped)
