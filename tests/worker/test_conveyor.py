from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from slicefarm.model.config import WorkerSettings
from slicefarm.model.messages.work import Task
from slicefarm.model.messages.workers import ScanNews, Windows, WorkerOrders
from slicefarm.model.recipe import Origin, Rerun
from slicefarm.model.records import Record
from slicefarm.model.speed import Speed
from slicefarm.worker.conveyor import Conveyor, Return
from tests.coordinator.stage import Stage, settings, worker_report

SETTINGS = settings(rows=16, angles=40)  # Position 0 is the flat.


def conveyor_with(saved_by_scan, awaited=(), **worker_settings):
    conveyor = Conveyor(WorkerSettings(chunk_angles=4, **worker_settings))
    news = [
        ScanNews(scan, SETTINGS, [(position, Record("d", ())) for position in saved], 0, [], list(awaited), [])
        for scan, saved in saved_by_scan.items()
    ]
    conveyor.orders_received(WorkerOrders("term", [Task(scan, 0, 16) for scan in saved_by_scan], news, []))
    return conveyor


def fetch_all(conveyor):
    fetched = []
    while chunk := conveyor.next_fetch(now_s=10 * len(fetched)):
        conveyor.chunk_fetched(chunk, {position: position for position in chunk.positions})
        fetched += [(chunk.job.task.scan_id, position) for position in chunk.positions]
    return fetched


def compute_all(conveyor):
    computed = []
    while chunk := conveyor.next_compute(Speed(1e12)):
        conveyor.chunk_computed(chunk)
        computed.append((chunk.job.task.scan_id, chunk.kind, chunk.frames))
    return computed


def pack(conveyor, most_unsent=100):
    """Returns the next batch, with a megabyte for each row."""
    if batch := conveyor.next_return(most_unsent):
        batch.slices = [SimpleNamespace(blob=bytes(10**6)) for _ in batch.rows]
    return batch


def summed(*scans, awaited=()):
    conveyor = conveyor_with(dict.fromkeys(scans, range(41)), awaited)
    fetch_all(conveyor)
    compute_all(conveyor)
    return conveyor


def test_it_stages_past_a_missing_frame_but_computes_only_up_to_it():
    saved = [position for position in range(41) if position != 3]
    conveyor = conveyor_with({"a": saved})
    assert [position for _, position in fetch_all(conveyor)] == saved
    assert compute_all(conveyor) == [("a", "flats", [0]), ("a", "projections", [1, 2])]
    assert not conveyor.waits_for_data()


def test_a_lagging_workers_larger_window_is_for_more_chunks_of_the_same_size():
    (job,) = conveyor_with({"a": range(41)}).jobs.values()
    job.chunk_angles, job.least_angles, job.scan.windows = 64, 1, Windows(10 * job.band_bytes)
    usual, job.scan.windows = job.fetch_angles, Windows(30 * job.band_bytes, lag=3)
    assert 1 < job.fetch_angles == usual < 10


def test_frames_that_have_crossed_leave_the_window_before_the_rest_of_their_chunk():
    conveyor = conveyor_with({"a": range(41)})
    (job,) = conveyor.jobs.values()
    first = conveyor.next_fetch(now_s=0)
    job.scan.windows = Windows(fetching=job.crossing_bytes)
    assert conveyor.next_fetch(now_s=0) is None
    job.crossed.update(first.positions[:3])
    assert first.share_to_come == 0.25
    assert conveyor.next_fetch(now_s=0)


def test_a_batch_that_has_had_the_time_to_cross_counts_half():
    conveyor = summed("a")
    batch = pack(conveyor)
    conveyor.returns = [Return(batch.job, [row], batch.slices[:1]) for row in range(4)]
    batch.job.scan.windows = Windows(returning=1e6)
    assert [bool(conveyor.next_send(now_s)) for now_s in (0, 0.1, 1, 1, 100)] == [True, False, True, False, False]


def test_the_next_chunk_is_handed_out_while_one_is_being_added_and_counts_only_once_it_is():
    conveyor = conveyor_with({"a": range(41)})
    fetch_all(conveyor)
    chunks = list(iter(lambda: conveyor.next_compute(Speed(1e12)), None))
    assert [frame for chunk in chunks for frame in chunk.frames] == list(range(41))
    for chunk in chunks:
        assert pack(conveyor) is None
        conveyor.chunk_computed(chunk)
    assert pack(conveyor)


def test_cores_wait_for_data_only_while_there_is_nothing_to_add():
    conveyor = conveyor_with({"a": range(41), "b": range(41)})
    fetches = list(iter(lambda: conveyor.next_fetch(0), None))
    assert conveyor.waits_for_data()
    conveyor.chunk_fetched(fetches[0], {0: 0})
    chunk = conveyor.next_compute(Speed(1e12))
    assert not conveyor.waits_for_data()
    conveyor.chunk_computed(chunk)
    assert conveyor.waits_for_data()


def test_a_scan_that_waits_for_its_flats_holds_no_core():
    conveyor = conveyor_with({"a": range(1, 41), "b": range(3)})
    assert len(fetch_all(conveyor)) == 43
    assert {scan for scan, _, _ in compute_all(conveyor)} == {"b"}


def test_without_room_only_the_next_chunks_of_the_most_urgent_job_are_fetched():
    conveyor = conveyor_with({"a": range(41), "b": range(41)}, prefetch_chunks=1)
    assert fetch_all(conveyor) == [("a", position) for position in range(8)]


def test_frames_that_did_not_come_are_asked_for_again():
    conveyor = conveyor_with({"a": range(41)})
    conveyor.chunk_fetched(conveyor.next_fetch(0), {0: 0, 2: 2})
    assert conveyor.next_fetch(0).positions == [1, 3, 4, 5]


def test_awaited_slices_return_first_then_from_the_middle_outward():
    conveyor = conveyor_with({"a": range(41)}, awaited=[15])
    fetch_all(conveyor)
    assert pack(conveyor) is None
    compute_all(conveyor)
    assert [pack(conveyor).rows for _ in range(4)] == [[15], [8], [7], [9]]


@pytest.mark.parametrize("depth", [0, 1])
def test_nothing_is_fetched_until_a_whole_chunk_fits_the_window(depth):
    conveyor = conveyor_with({"a": range(41)}, prefetch_chunks=depth)
    assert len(fetch_all(conveyor)) == 4 * (depth + 1)
    conveyor.chunk_computed(conveyor.next_compute(Speed(1e12)))  # Only the flat.
    assert fetch_all(conveyor) == []
    conveyor.chunk_computed(conveyor.next_compute(Speed(1e12)))
    assert len(fetch_all(conveyor)) == 4


def test_orders_that_answer_a_delayed_report_cost_one_heartbeat_and_not_the_worker():
    stage, conveyor = Stage(workers=1), Conveyor(WorkerSettings())
    scan = stage.accept("g/a", SETTINGS)
    waiting = stage.farm.worker_reported(worker_report("w0", term="first"))
    stage.farm.worker_reported(worker_report("w0", cursors={scan.id: (scan.feed_id, 0)}))  # From before a partition.
    conveyor.orders_received(stage.farm.orders_for(waiting))
    assert (conveyor.jobs, conveyor.scans) == ({}, {})
    conveyor.orders_received(stage.report("w0", []))
    assert list(conveyor.jobs) == stage.tasks("w0") != []


def test_slices_set_out_only_within_their_scans_window():
    conveyor = summed("a", "b")
    conveyor.scans["a"].windows, conveyor.scans["b"].windows = Windows(returning=0), Windows(returning=1.5e6)
    batches = list(iter(lambda: pack(conveyor), None))
    sent = list(iter(conveyor.next_send, None))
    assert len(batches) == 32 and [batch.job.scan.id for batch in sent] == ["b", "b"]
    conveyor.returned(sent[0])
    assert conveyor.next_send() and not conveyor.next_send()
    assert conveyor.waiting_bytes() == {"a": (0, 16e6), "b": (0, 15e6)}


def test_frames_are_fetched_only_within_their_scans_window():
    conveyor = conveyor_with({"a": range(41), "b": range(41)})
    conveyor.scans["a"].windows, conveyor.scans["b"].windows = Windows(fetching=0), Windows(fetching=1)
    assert [chunk.job.scan.id for chunk in iter(lambda: conveyor.next_fetch(0), None)] == ["b"]
    assert all(fetching > 0 for fetching, _ in conveyor.waiting_bytes().values())


def test_an_awaited_slice_passes_packed_ones_and_a_closed_window_and_goes_alone():
    conveyor = summed("a", "b")
    assert [bool(pack(conveyor, most_unsent=2)) for _ in range(3)] == [True, True, False]
    conveyor.scans["b"].awaited, conveyor.scans["b"].windows = {3}, Windows(returning=0)
    awaited = pack(conveyor, most_unsent=2)
    assert awaited.rows == [3] and list(iter(conveyor.next_send, None)) == [awaited]
    conveyor.returned(awaited)
    assert conveyor.next_send().job.scan.id == "a"


@pytest.mark.parametrize(("columns", "batches"), [(2048, [[15], [14], [8]]), (360, [[15, 14], [8, 7, 9, 6]])])
def test_small_slices_return_in_batches_and_awaited_ones_take_no_others(columns, batches):
    conveyor = conveyor_with({"a": range(41)}, awaited=[14, 15])
    (job,) = conveyor.jobs.values()
    job.position, job.scan.settings = 41, replace(SETTINGS, columns=columns)
    returned = [sorted(pack(conveyor).rows) for _ in batches]
    assert sorted(returned) == sorted(map(sorted, batches))
    assert not job.started_rows.symmetric_difference(row for rows in batches for row in rows)


def test_a_job_whose_frames_do_not_come_leaves_its_lanes_to_later_ones():
    conveyor = conveyor_with({"a": range(41), "b": range(41)})
    conveyor.chunk_fetched(conveyor.next_fetch(0), {}, now_s=0.8)
    assert [conveyor.next_fetch(now_s).job.task.scan_id for now_s in (0.5, 1)] == ["b", "a"]


def test_frames_on_their_way_from_the_archive_take_no_lane_or_window_from_a_later_scan():
    conveyor = conveyor_with({"a": range(41), "b": range(41)}, awaited=[3], prefetch_chunks=1)
    conveyor.scans["a"].from_archive = True
    slow = list(iter(lambda: conveyor.next_fetch(0, from_archive=True), None))
    assert [chunk.job.task.scan_id for chunk in slow] == ["a", "a"]
    slow[0].job.position, conveyor.scans["b"].awaited = 40, set()  # Its awaited slice is nearly summed, too.
    while fetch_all(conveyor):
        compute_all(conveyor)
    assert pack(conveyor).job.task.scan_id == "b"


def test_searches_take_turns():
    conveyor = conveyor_with({"a": range(41), "b": range(41)})
    for scan in conveyor.scans.values():
        scan.to_search = True
    assert [conveyor.next_search().id for _ in range(3)] == ["a", "b", "a"]


def test_progress_counts_flats_and_staged_frames_and_only_time_that_was_spent_in_vain():
    conveyor = conveyor_with({"a": range(41)})
    (job,) = conveyor.jobs.values()
    conveyor.chunk_fetched(chunk := conveyor.next_fetch(0), dict.fromkeys(chunk.positions), now_s=1)
    assert (job.progress.projections, job.progress.fetched) == (0, 4)
    first, second = conveyor.next_fetch(100), conveyor.next_fetch(101)
    conveyor.chunk_fetched(first, {}, now_s=105)
    conveyor.chunk_fetched(second, {}, now_s=106)
    assert job.progress.failing_s == 6
    conveyor.chunk_fetched(chunk := conveyor.next_fetch(107), dict.fromkeys(chunk.positions), now_s=108)
    assert (job.progress.fetched, job.progress.failing_s) == (8, 0)


def test_chunks_of_a_tall_band_are_short_enough_for_a_small_worker():
    conveyor, tall = Conveyor(WorkerSettings(staging_mb=90)), settings(rows=1024, tilt_deg=10, center=1024)
    news = ScanNews("a", tall, [(position, Record("d", ())) for position in range(101)], 0, [], [], [])
    conveyor.orders_received(WorkerOrders("term", [Task("a", 500, 501)], [news], []))
    (job,) = conveyor.jobs.values()
    assert 0 < len(fetch_all(conveyor)) * job.band_bytes < 100e6 and job.chunk_angles * job.band_bytes < 12e6


def test_an_error_in_one_scans_news_fails_its_tasks_and_no_others():
    conveyor, tasks = Conveyor(WorkerSettings()), [Task("bad", 0, 16), Task("good", 0, 16)]
    news = [ScanNews("bad", SETTINGS, [(0, None)], 0, [], [], []), ScanNews("good", SETTINGS, [], 0, [], [], [])]
    assert list(conveyor.orders_received(WorkerOrders("term", tasks, news, []))) == tasks[:1]
    assert list(conveyor.jobs) == tasks[1:]


def test_a_row_is_returned_again_if_its_result_was_answered_and_it_is_still_wanted():
    conveyor = summed("a")
    while batch := pack(conveyor):
        conveyor.returned(batch)
    job = conveyor.jobs[task := Task("a", 0, 16)]
    job.told_rows |= {1, 2}
    answered = conveyor.told_rows()
    job.told_rows.add(3)
    conveyor.orders_received(WorkerOrders("next", [task], [ScanNews("a", None, [], 0, [1], [], [])], []))
    conveyor.return_lost_rows(answered)
    assert pack(conveyor).rows == [2] and pack(conveyor) is None


def test_a_worker_that_holds_only_a_slow_scans_rows_measures_its_speed_again():
    conveyor = conveyor_with({"a": range(3)})
    assert not conveyor.may_calibrate(busy_share=0.01), "The last frame is about to come."
    conveyor.scans["a"].settings = replace(SETTINGS, fps=1)
    assert conveyor.may_calibrate(busy_share=0.01) and not conveyor.may_calibrate(busy_share=0.5)


@pytest.mark.parametrize("from_archive", [False, True])
def test_only_a_fetch_from_the_archive_is_said_to_hang(from_archive):
    conveyor = conveyor_with({"a": range(41)})
    (job,) = conveyor.jobs.values()
    job.scan.from_archive = from_archive
    first, _ = conveyor.next_fetch(100, from_archive), conveyor.next_fetch(102, from_archive)
    assert job.progress_at(105).hanging_s == 5 * from_archive
    conveyor.chunk_fetched(first, dict.fromkeys(first.positions), now_s=106)
    assert job.progress_at(107).hanging_s == 1 * from_archive


def wide_conveyor(cores, *tasks, memory_mb=None, **recipe):
    conveyor = Conveyor(WorkerSettings(cores=cores, chunk_angles=4, memory_mb=memory_mb))
    wide = settings(64, 1024, 200, **recipe)
    news = ScanNews("a", wide, [(position, Record("d", ())) for position in range(wide.frames)], 0, [], [], [])
    conveyor.orders_received(WorkerOrders("term", [Task("a", *rows) for rows in tasks], [news], []))
    fetch_all(conveyor)
    return conveyor


@pytest.mark.parametrize(
    ("cores", "recipe", "bundles"),
    [(2, {}, [range(3, 19), range(19, 30)]), (14, {}, []), (2, {"tolerance": 0}, [])],
)
def test_a_job_is_split_only_if_most_cores_get_a_bundle(cores, recipe, bundles):
    assert list(wide_conveyor(cores, (3, 30), **recipe).next_compute(Speed(1e12)).job.seats) == bundles


@pytest.mark.parametrize(
    ("cores", "tasks", "memory_mb", "runs"),
    [
        (2, [(0, 64)], None, {range(32): 0, range(32, 64): 1}),
        (2, [(0, 32), (32, 64)], None, {range(32): 0, range(32, 64): 1}),
        (16, [(0, 64)], None, {}),
        (2, [(0, 64)], 100, {}),
    ],
)
def test_with_margins_a_core_gets_one_tall_run_if_there_is_room_for_them(cores, tasks, memory_mb, runs):
    conveyor = wide_conveyor(cores, *tasks, memory_mb=memory_mb, tilt_deg=1)
    while conveyor.next_compute(Speed(1e12)):
        pass
    assert {rows: seat for job in conveyor.jobs.values() for rows, seat in job.seats.items()} == runs


def test_a_reruns_first_job_gets_all_cores():
    conveyor = wide_conveyor(2, (0, 8), (8, 16), (16, 24))
    conveyor.scans["a"].origin = Origin(scan="g/a", scan_id="0", rows=64, asked=Rerun())
    while conveyor.next_compute(Speed(1e12)):
        pass
    assert [list(map(len, job.seats)) for job in conveyor.jobs.values()] == [[4, 4], [8], [8]]


def test_a_job_of_one_bundle_leaves_the_other_cores_to_later_jobs():
    conveyor = wide_conveyor(2, (0, 16), (16, 32))
    assert [chunk.job.task.start for chunk in iter(lambda: conveyor.next_compute(Speed(1e12)), None)] == [0, 0, 16, 16]


def test_chunks_go_out_until_every_seat_has_a_step_waiting():
    conveyor, adding = wide_conveyor(2, (0, 48), (48, 64)), []

    def hand_out():
        while chunk := conveyor.next_compute(Speed(1e12), adding=adding):
            adding.append(chunk)
        return [(chunk.job.task.start, chunk.seats) for chunk in adding]

    assert hand_out() == [(0, [0, 1, 0]), (0, [0, 1, 0])]
    adding[0].seats.remove(0)
    assert len(hand_out()) == 2, "Both cores have enough."
    adding[0].seats.remove(1)
    assert hand_out()[2:] == [(48, [1])], "The first job's slower core holds up no other."


@pytest.mark.parametrize(
    ("cores", "tasks", "heights"),
    [
        (1, [(0, 40)], [[16, 16, 8]]),
        (2, [(0, 64)], [[16, 16], [16, 16]]),
        (2, [(0, 40)], [[16, 4], [16, 4]]),
        (2, [(0, 16)], [[8], [8]]),
        (2, [(0, 16), (16, 32), (32, 48)], [[16, 8], [16, 8]]),
        (2, [(0, 4), (4, 40)], [[4, 16], [16, 4]]),
        (3, [(1, 64)], [[16, 8], [16, 7], [16]]),
    ],
)
def test_no_core_has_more_than_its_share_of_the_rows(cores, tasks, heights):
    conveyor = wide_conveyor(cores, *tasks)
    while conveyor.next_compute(Speed(1e12)):
        pass
    seats = {rows: seat for job in conveyor.jobs.values() for rows, seat in job.seats.items()}
    assert [row for rows in seats for row in rows] == list(range(tasks[0][0], tasks[-1][1]))
    assert [[len(rows) for rows in seats if seats[rows] == seat] for seat in range(cores)] == heights


def test_cores_close_different_bundles():
    compute_all(conveyor := wide_conveyor(4, (0, 64)))
    assert {conveyor.next_return(9).rows[0] // 16 for _ in range(4)} == {0, 1, 2, 3}


def test_a_chunk_that_ends_after_its_job_was_replaced_takes_no_frame_from_the_new_one():
    conveyor = wide_conveyor(1, (0, 4), center=None, flats=2)
    chunk, far_off = conveyor.next_compute(Speed(1e12)), ScanNews("a", None, [], 0, [], [], [], center=700)
    conveyor.orders_received(WorkerOrders("term", [Task("a", 0, 4)], [far_off], []))
    conveyor.chunk_computed(chunk)
    fetch_all(conveyor)
    compute_all(conveyor)
    (job,) = conveyor.jobs.values()
    assert job is not chunk.job and job.summed
