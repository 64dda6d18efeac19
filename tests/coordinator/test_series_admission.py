import pytest
from msgspec.structs import replace

from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import SavedFrames
from slicefarm.model.records import Record
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import SECTORS_FACTOR
from slicefarm.model.segments import frame_home
from tests.coordinator.stage import HOLDERS, Stage, settings
from tests.coordinator.test_admission import refusal


def series(seconds, rows=500, columns=1000, fps=1000, window=300, **fields):
    shape = {"rows": rows, "columns": columns, "center": columns / 2, "flats": 1, "fps": fps, "window": window}
    return ScanSettings(angle_start_deg=0, angle_step_deg=180 / window, max_projections=seconds * fps, **shape | fields)


def save(stage, scan, projections):
    stage.save(scan, ["flats/0"])
    records = {f"projections/{index}": Record(f"{index:x}", HOLDERS) for index in range(projections)}
    stage.farm.frames.reported(SavedFrames(frame_home(scan.id, "projections/0"), records, {"store": 1.0}))


@pytest.mark.parametrize(
    ("resource", "cluster"),
    [
        ("compute", {"workers": 4}),
        ("link", {"workers": 32, "link_mb_s": 300}),
        ("disk", {"workers": 32, "free_gb": 700}),
    ],
)
def test_a_series_that_is_refused_is_told_a_stride_that_fits(resource, cluster):
    stage = Stage(**cluster)
    told = refusal(stage, "g/a", series(600))
    assert told["resource"] == resource
    assert refusal(stage, "g/a", series(600, stride=int(told["stride"] / 1.3)))
    assert stage.accept("g/a", series(600, stride=told["stride"]))


def test_a_short_series_may_outrun_the_workers_for_as_long_as_its_deadline_allows():
    assert Stage(workers=4).accept("g/a", series(10))


@pytest.mark.parametrize("where", [{"volumes": 1500}, {"first_projection": 9_550_000}], ids=str)
def test_volumes_that_are_crowded_into_one_part_of_a_series_count_at_their_own_rate(where):
    assert refusal(Stage(workers=4, free_gb=1e7), "g/a", series(10_000, **where))["resource"] == "compute"


def test_an_endless_series_that_fits_has_the_tail_of_one_volume():
    assert Stage(workers=16, free_gb=1e7).farm.accepting.dry_run_requested("g/a", series(86_400)) < 2


def test_no_stride_is_offered_if_the_ledger_cannot_record_the_frames():
    told = refusal(Stage(workers=16), "g/a", series(300, 8, 16, fps=120_000, window=16, stride=100_000))
    assert told["resource"] == "ledger" and "stride" not in told


def test_series_are_accepted_until_they_fill_the_cluster_and_then_keep_later_work_out():
    stage, each = Stage(workers=16), series(600, stride=900)  # It takes 3.3 workers, or 5 with its margin.
    with pytest.raises(Problem, match="Behind the scans already accepted"):
        for number in range(10):
            stage.accept(f"g/{number}", each)
    assert len(stage.farm.catalog.active()) == 3


def test_a_long_series_that_would_nearly_fill_the_workers_is_refused():
    assert refusal(Stage(workers=12), "g/a", series(600))["resource"] == "compute"  # It takes ten.


@pytest.mark.parametrize("stores_on", ["this", "another"])
def test_a_series_has_only_the_cores_that_the_stores_on_the_workers_machine_leave(stores_on):
    stage, fast = Stage(workers=6, store_speed=1), series(600, stride=900)
    stage.workers = {name: {"cpus": ("this", 12)} for name in stage.workers}
    stage.stores = {"cpus": (stores_on, 12), "cores": 4}
    stage.wait(0.2)
    assert refusal(stage, "g/a", fast)["resource"] == "compute" if stores_on == "this" else stage.accept("g/a", fast)
    if stores_on == "this":
        assert stage.accept("g/sparse", series(600, stride=500_000, deadline_s=10))


def test_a_volume_of_one_tiny_slice_still_costs_a_task():
    assert refusal(Stage(workers=4), "g/a", series(600, 1, 16, fps=9600, window=16))["resource"] == "compute"


def test_a_series_of_7_7_gb_a_second_fits_a_facility():
    stage = Stage(workers=128, stores=64, free_gb=100)
    fastest = series(30, 1024, 2016, fps=1865, window=1500, stride=6000, deadline_s=10)
    assert stage.farm.accepting.dry_run_requested("g/a", fastest) < 5


def test_a_series_whose_slices_are_too_much_for_the_disks_is_told_a_stride():
    (stage := Stage(workers=32)).farm.fleet.meters.disks_probed(1.2e9)
    told = refusal(stage, "g/a", series(600))
    assert (told["resource"], told["unit"]) == ("disk", "s")
    assert stage.accept("g/a", series(600, stride=told["stride"]))


@pytest.mark.parametrize(("seconds", "deadline_s"), [(20, 2), (600, 60)])
def test_a_series_whose_frames_are_too_much_for_the_disks_is_told_a_rate(seconds, deadline_s):
    (stage := Stage(workers=32)).farm.fleet.meters.disks_probed(500e6)
    told = refusal(stage, "g/a", asked := series(seconds, stride=900, deadline_s=deadline_s))
    assert told["resource"] == "disk" and "stride" not in told
    assert refusal(stage, "g/a", replace(asked, fps=1.3 * told["fps"]))
    assert stage.accept("g/a", replace(asked, fps=told["fps"]))


@pytest.mark.parametrize("spare_volumes", [0, 3, 100])
def test_volumes_return_sectors_only_as_far_as_their_surplus_fits_beside_what_is_reserved(spare_volumes):
    stage = Stage(workers=32, link_mb_s=100)
    scan, fleet = stage.accept("g/a", series(6, deadline_s=600)), stage.farm.fleet
    save(stage, scan, 1500)
    surplus_bytes = (SECTORS_FACTOR - 1) * 500 * scan.volume_settings.packed_slice_bytes
    stage.free_gb *= (scan.unwritten_bytes + (spare_volumes + 0.5) * surplus_bytes) / fleet.room_bytes(spare=True)
    stage.wait(0.5)
    with_sectors = [volume for volume in scan.open.values() if fleet.windows_of(volume).early]
    assert len(with_sectors) == min(5, spare_volumes)


@pytest.mark.parametrize("stride", [600, 150])
def test_a_slow_series_does_not_keep_a_small_scan_out(stride):
    stage = Stage()
    stage.workers = {name: {"memory_gb": 1} for name in stage.workers}
    stage.wait(0.2)
    save(stage, stage.accept("g/a", series(1800, 300, 512, fps=1, window=600, stride=stride)), 2)
    stage.wait(2)
    assert stage.accept("h/small", settings(6, 32, 60))


def test_a_series_that_is_too_much_for_starved_stores_is_refused_by_name():
    stage = Stage(workers=4, store_speed=1)
    stage.farm.fleet.meters.cores_probed(0.05, 1)
    assert refusal(stage, "g/a", series(10))["resource"] == "stores"
