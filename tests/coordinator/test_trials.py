"""The leader ties a scan to the steps that its workers have tried."""

import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.steps import Installed, Step, engine_with, with_found
from tests.coordinator.stage import ENGINE, Stage, settings, worker_report

ASKED = settings(steps=["smooth:width=2"])


def found(version="1", digest="d", seconds=1e-5):
    fields = {"version": version, "digest": digest, "seconds": seconds}
    return (Step("smooth", {"width": 2}, Installed(stage="sinogram", margin_rows=0, sizes=ASKED.sizes, **fields)),)


def answer(stage, *answers):
    """One for each worker. None is no answer."""
    with pytest.raises(Problem, match="trying the steps smooth"):
        stage.accept("g/a", ASKED)
    (trial,) = stage.report("w0", []).trials
    for name, own in zip(stage.workers, answers, strict=True):
        engines = (
            ()
            if not isinstance(own, tuple)
            else tuple(engine_with(ENGINE, it) for it in (own, with_found(own, code="")))
        )
        stage.workers[name] = {"tried": {trial.id: own} if own else {}, "other_engines": engines}
    stage.wait(0.2)


def test_rows_go_to_the_workers_that_agree_with_most_others():
    answer(stage := Stage(workers=5), found("2"), found(), found(digest="e"), found(), "Step 'smooth' is absent.")
    stage.save(scan := stage.accept("g/a", ASKED))
    stage.wait(20)
    assert scan.declared.own_steps[0].found.version == "1"
    assert {name for name in stage.workers if stage.rows(name)} <= {"w1", "w3"} and stage.rows("w1") + stage.rows("w3")
    assert [trial.id for trial in stage.report("w0", []).trials] == [scan.header.engine]


def test_a_new_leader_s_very_first_orders_name_the_steps_of_running_scans():
    """A worker ends the processes of all other steps, also in the middle of a call."""
    answer(stage := Stage(), found(), found())
    stage.save(scan := stage.accept("g/a", ASKED))
    stage.land_writes()
    stage.fail_over()
    assert [trial.id for trial in stage.report("w0", []).trials] == [scan.header.engine]


def test_a_worker_that_gives_no_answer_is_not_waited_for_long():
    answer(stage := Stage(), found(), None)
    with pytest.raises(Problem, match="trying"):
        stage.accept("g/a", ASKED)
    stage.wait(2.5)
    assert stage.accept("g/a", ASKED)


def test_a_step_that_no_worker_has_is_refused_and_looked_for_again_next_time():
    answer(stage := Stage(), *["Step 'smooth' is not installed."] * 2)
    with pytest.raises(Problem, match="not installed") as raised:
        stage.accept("g/a", ASKED)
    assert raised.value.status == 422
    answer(stage, found(), found())
    assert stage.accept("g/a", ASKED)


def test_admission_counts_a_step_s_time():
    answer(stage := Stage(), *[found(seconds=15)] * 2)
    with pytest.raises(Problem, match="lack of compute"):
        stage.accept("g/a", ASKED)


def test_two_versions_of_a_slice_fail_the_scan_and_set_no_worker_aside():
    answer(stage := Stage(), found(), found())
    stage.save(scan := stage.accept("g/a", ASKED))
    stage.result("w0", scan, 5, engine=scan.header.engine)
    stage.result("w1", scan, 5, digest="d2", engine=scan.header.engine)
    stage.farm.time_passed(0.1)
    assert scan.state == "failed" and "smooth is not deterministic" in scan.header.reason
    assert len(stage.farm.fleet.healthy_workers()) == 2


def test_a_second_version_of_a_complete_scan_s_slice_raises_an_alarm_and_a_lasting_warning():
    answer(stage := Stage(), found(), found())
    stage.save(scan := stage.accept("g/a", ASKED))
    for row in range(ASKED.slices):
        stage.result("w0", scan, row, engine=scan.header.engine)
    assert scan.state == "complete" and not scan.status().warnings
    stage.result("w1", scan, 5, digest="d2", engine=scan.header.engine)
    assert "the steps smooth gave one in two versions" in scan.status().warnings[0]
    assert scan.recipe().warnings == scan.status().warnings
    stage.wait(1.1)
    stage.land_writes()
    stage.fail_over()
    assert [it.name for it in stage.farm.logbook.recent("wrong_result")] == ["w1"]
    assert stage.farm.catalog.header("g/a").doubt == scan.status().warnings[0]


@pytest.mark.parametrize("correction", [{"steps": ["a"]}, {"beam_hardening": (2,)}, {"ring_method": "sorting"}])
def test_corrections_wait_for_the_cluster_s_version(correction):
    stage = Stage()
    stage.finish(scan := stage.accept("g/a", settings()))
    stage.farm.staffing.engine = "fourier-9:0"
    for ask in (lambda: stage.accept("g/b", settings(**correction)), lambda: stage.rerun("g/b", scan, **correction)):
        with pytest.raises(Problem, match=f"{next(iter(correction))} needs cluster version 8"):
            ask()


@pytest.mark.parametrize(("version", "able"), [(8, {"w0", "w1", "w2"}), (9, {"w1", "w2"})])
def test_from_version_9_a_scan_is_tied_to_its_steps_files(version, able):
    (stage := Stage(workers=3)).farm.version_reached(version)
    answers = [with_found(found(digest=""), code=code) for code in "abb"]
    answer(stage, *answers)
    scan = stage.accept("g/a", ASKED)
    forms = {f"w{k}": (own, with_found(own, code="")) for k, own in enumerate(answers)}
    assert {name for name in forms if scan.header.engine in [engine_with(ENGINE, it) for it in forms[name]]} == able
    assert scan.declared.own_steps[0].found.values == {"width": 2}


def ask(stage, name, width):
    with pytest.raises(Problem, match="trying"):
        stage.accept(name, settings(steps=[f"smooth:width={width}"]))


def test_a_group_s_trials_keep_out_no_other_s_and_end_when_nobody_asks():
    stage = Stage()
    for width in range(20):
        ask(stage, "greedy/a", width)
    ask(stage, "g/a", 99)
    assert [trial.group for trial in stage.report("w0", []).trials] == ["greedy", "greedy", "g"]
    stage.wait(31)
    assert not stage.report("w0", []).trials


def test_a_worker_is_told_of_a_few_trials_at_a_time_and_only_once():
    stage, held, told = Stage(), [], []
    for width in range(6):
        ask(stage, f"g{width}/a", width)
    for _ in range(3):
        stage.workers["w0"] = {"trials": held}
        trials = stage.report("w0", []).trials
        held, told = [trial.id for trial in trials], [*told, sum(bool(trial.steps) for trial in trials)]
    assert told == [4, 2, 0] and len(held) == 6


def test_lost_slices_of_a_step_that_no_worker_has_any_more_give_up_their_place_and_say_why():
    answer(stage := Stage(), *[with_found(found(), code="c")] * 2)
    stage.save(scan := stage.accept("g/a", ASKED))
    for row in range(ASKED.slices):
        stage.result("w0", scan, row, engine=scan.header.engine)
    assert stage.farm.restoring.audited(scan, scan, ["slices/3"], [])
    stage.wait(0.2)
    engine = stage.report("w0", []).trials[0].id
    assert engine == engine_with(ENGINE, found())  # Other files may give the same slice.
    stage.workers = {name: {"tried": {engine: "It has other code."}} for name in stage.workers}
    stage.wait(0.2)
    assert not stage.farm.restoring.audited(scan, scan, ["slices/3"], []) and not stage.farm.catalog.restoring
    assert "no worker has the scan's steps as they were" in str(stage.farm.statuses.of(scan).warnings)


def test_a_worker_that_has_yet_to_try_an_accepted_scan_s_steps_is_told_its_place():
    first = (stage := Stage()).accept("g/first", settings())
    answer(stage, found(), found())
    stage.save(stage.accept("g/a", ASKED))
    later = stage.accept("g/later", settings(deadline_s=86_400))
    stage.wait(0.2)
    report = worker_report("w9", trials=[], cursors={first.id: ("", 0), later.id: ("", 0)})
    assert stage.farm._trials.orders_for(report)[0].ahead_of == {later.id}


@pytest.mark.parametrize("published", [0, 1])
def test_a_scan_keeps_its_engine_through_finalize_while_no_worker_has_tried_its_steps(published):
    answer(stage := Stage(), found(), found())
    stage.save(scan := stage.accept("g/a", ASKED))
    own = scan.header.engine
    for row in range(published):
        stage.result("w0", scan, row, engine=own)
    stage.farm.staffing.engine = "fourier-99:0"
    stage.workers = {name: {"other_engines": ("fourier-99:0",)} for name in stage.workers}
    stage.wait(2)
    assert (scan.header.engine, scan.header.phase) == (own, "active")
