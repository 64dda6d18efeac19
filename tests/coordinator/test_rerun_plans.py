"""What a re-run takes over from its source."""

import pytest

from slicefarm.coordinator.core.reruns import plan_rerun
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import CenterSearch, Rerun, Sweep
from slicefarm.model.scan import ScanSettings
from tests.coordinator.stage import Stage
from tests.coordinator.test_segments import WINDOW, acquiring


def two_turns(stage, name, **fields):
    scan = stage.accept(name, ScanSettings(rows=2, columns=64, flats=1, angles_deg=range(0, 720, 10), **fields))
    stage.save(scan)
    return scan


@pytest.mark.parametrize(
    "choice", [{"turn": 1}, {"pick_projections": (*range(40, 60),)}, {"skip_projections": (*range(36),)}]
)
def test_a_searched_centre_is_searched_again_in_other_projections(choice):
    scan = two_turns(stage := Stage(), "g/a")
    stage.farm.lifecycle.search_ended(scan, CenterSearch(center=31, spread=0))
    stage.farm.lifecycle.search_settled(scan)
    assert plan_rerun(scan, Rerun(filter="hann"))[0].center == 31
    assert plan_rerun(scan, Rerun(**choice))[0].center is None
    assert plan_rerun(two_turns(stage, "g/b", center=30), Rerun(**choice))[0].center == 30


def test_a_rerun_names_no_lender_of_what_it_replaces():
    notes = "The centre is that of g/old.", "The flats are those of g/old."
    scan, lender = two_turns(stage := Stage(), "g/a", center=30, notes=notes), two_turns(stage, "g/new")
    assert plan_rerun(scan, Rerun(filter="hann"))[0].notes == notes
    assert plan_rerun(scan, Rerun(center=31))[0].notes == notes[1:]
    assert plan_rerun(scan, Rerun(flats_from="g/new"), lender=lender)[0].notes[1:] == notes[:1]


def test_a_sweep_inherits_no_number_of_volumes():
    earlier, sweep = Rerun(first_projection=4, volumes=10), Sweep(row=0, centers=(7.0, 8.0))
    assert earlier.then(Rerun(sweep=sweep)).windows == {"first_projection": 4}
    assert earlier.then(Rerun(sweep=sweep, volumes=2)).then(Rerun(filter="hann")).volumes == 2


@pytest.mark.parametrize("ending", ["finished", "cancelled"])
def test_a_rerun_is_admitted_with_the_length_that_its_series_came_to(ending):
    series = acquiring(stage := Stage(), range(2 * WINDOW))
    if ending == "finished":
        stage.farm.segments.end_at(series, 2 * WINDOW)
    else:
        stage.farm.lifecycle.scan_cancelled(series)
        stage.farm.segments.wound_up(series)
    status = stage.rerun("g/b", series, stride=1).status()
    assert (status.volumes, status.saved_frames) == (WINDOW + 1, 2 * WINDOW + 1)
    with pytest.raises(Problem, match="too few for one such window"):
        stage.rerun("g/c", series, first_projection=WINDOW + 1)


@pytest.mark.parametrize(
    ("choice", "doubt", "center"),
    [
        ({"pick_projections": (*range(0, 72, 5),)}, None, 31),
        ({"skip_projections": (*range(0, 72, 3),)}, None, 31),
        ({"pick_projections": (*range(36, 72, 3),)}, None, None),
        ({"skip_projections": (*range(20, 50),)}, None, None),
        ({"skip_projections": (*range(0, 72, 3),)}, "It is doubtful.", None),
    ],
)
def test_thinning_the_whole_scan_keeps_a_sure_centre(choice, doubt, center):
    scan = two_turns(stage := Stage(), "g/a")
    stage.farm.lifecycle.search_ended(scan, CenterSearch(center=31, spread=0, doubt=doubt))
    stage.farm.lifecycle.search_settled(scan)
    assert plan_rerun(scan, Rerun(**choice))[0].center == center
