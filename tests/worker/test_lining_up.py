"""Steps and their trials take their places in a worker's queue."""

import asyncio
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import msgspec

from slicefarm.engine.steps.hosts import Hosts
from slicefarm.engine.steps.turns import Calls
from slicefarm.model.config import WorkerSettings
from slicefarm.model.messages.work import Task
from slicefarm.model.messages.workers import ScanNews, WorkerOrders
from slicefarm.model.records import Record
from slicefarm.model.steps import Installed, Sizes, Step, Trial, engine_with
from slicefarm.worker import trials as trying
from slicefarm.worker.conveyor import Conveyor
from slicefarm.worker.lining_up import Line
from slicefarm.worker.memory import MemoryBudget
from tests.coordinator.stage import settings
from tests.worker.test_conveyor import fetch_all

SIZES, VALUES = Sizes(40, 32, 32), {"weights": [1.0] * 1900}
FOUND = Installed(version="1", stage="slice", margin_rows=0, sizes=SIZES, values=VALUES, code="c", digest="d")
STEPS = (Step("mask", VALUES, FOUND),)
NONE = Calls(Counter(), Counter(), Counter())


def jobs_with(*changes):
    """Each has frames to add."""
    conveyor, saved = Conveyor(WorkerSettings(cores=2)), [(position, Record("d", ())) for position in range(41)]
    news = [ScanNews(str(k), settings(rows=16, angles=40, **it), saved, 0, [], [], []) for k, it in enumerate(changes)]
    conveyor.orders_received(WorkerOrders("term", [Task(it.scan_id, 0, 16) for it in news], news, []))
    fetch_all(conveyor)
    return list(conveyor.jobs.values())


def test_a_job_with_steps_gets_the_cores_that_earlier_jobs_leave():
    jobs, line = jobs_with({"steps": STEPS}, {}, {"steps": STEPS}), Line(2)
    line.draw_up(jobs, {}, {jobs[1]: [0, 1]}, NONE)
    assert line.cores_left == {jobs[0].task: 2, jobs[2].task: 0} and line.held_back == {jobs[2]}


def test_later_jobs_wait_for_an_earlier_step_unless_it_is_overdue():
    jobs, line = jobs_with({"steps": STEPS}, {}, {"steps": STEPS}), Line(2)
    jobs[0].computing, calls = 1, Counter({jobs[0].task: 2})
    line.draw_up(jobs, {}, {}, NONE._replace(on_time=calls))
    assert line.held_back == set(jobs[1:])
    line.draw_up(jobs, {}, {}, NONE._replace(overdue=calls))
    assert not line.held_back
    line.draw_up(jobs, {}, {}, NONE)  # It is summing.
    assert line.held_back == set(jobs[1:]) and not line.cores_left[jobs[2].task]


def test_trials_go_ahead_of_a_scan_only_while_it_can_spare_the_time():
    def cores_of_a_trial(job, lost_s):
        for seconds in (lost_s, 0):
            line.draw_up([job], {"trial": ()}, {job: [0, 1]}, NONE)
            line.time_passed(seconds)
        return line.cores_left["trial"]

    (urgent, patient), line = jobs_with({}, {"deadline_s": 86_400}), Line(2)
    assert [cores_of_a_trial(urgent, 0.5) for _ in range(4)] == [2, 2, 0, 0]
    urgent.staged.clear()
    assert cores_of_a_trial(urgent, 0) == cores_of_a_trial(patient, 1000) == 2


def test_the_trial_of_an_accepted_scan_stays_ahead_of_later_scans():
    (first, later), line = jobs_with({}, {}), Line(2)
    for _ in range(2):
        line.draw_up([first, later], {"new": (), "accepted": [later.scan.id]}, {first: [0], later: [1]}, NONE)
        line.time_passed(5)
    assert line.cores_left == {"accepted": 1, "new": 0}


def test_the_processes_of_steps_borrow_from_the_sums_and_stay_within_the_limit():
    budget = MemoryBudget.of(WorkerSettings(), 4e9)
    assert budget.left_for_sums(100e6) == 2e9
    assert budget.left_for_sums(budget.steps_bytes) + budget.steps_bytes <= 0.55 * 4e9 + 1


def test_trials_begin_as_far_as_the_memory_allows():
    trials = trying.Trials(Hosts(1e9), None, lambda: ["e"])
    trials.ordered([Trial(f"t/{k}", STEPS, Sizes(1500, 4096, 4096)) for k in range(8)])
    assert trials.next_trial() and not trials.next_trial()


def made(monkeypatch, tried, *orders):
    monkeypatch.setattr(trying, "tried", tried)
    with ThreadPoolExecutor(1) as threads:
        (trials := trying.Trials(Hosts(), threads, lambda: ["e"])).ordered(orders)
        while held := trials.next_trial():
            asyncio.run(trials.make(held))
    return trials


def test_a_report_repeats_no_values(monkeypatch):
    trials = made(monkeypatch, lambda *_: STEPS * 16, Trial("t/1", STEPS * 16, SIZES, is_brief=True))
    assert 0 < len(msgspec.msgpack.encode(trials.answers()["t/1"])) < 3000
    trials.ordered([Trial(engine := engine_with("e", STEPS * 16), (), SIZES)])
    assert engine in trials.engines() and not trials.answers() and not trials.next_trial()
    trials.doubt(engine)
    assert not trials.engines() and trials.next_trial().trial.steps


def test_an_error_in_a_trial_is_its_answer(monkeypatch):
    def tried(*_):
        raise RecursionError

    assert "RecursionError" in made(monkeypatch, tried, Trial("t/1", STEPS, SIZES)).answers()["t/1"]
