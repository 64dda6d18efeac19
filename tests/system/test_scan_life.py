"""Admission, stalling, cancelling and deleting."""

from pathlib import Path

import pytest

from tests.system.farm import problem_code, scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually


def test_declaring_a_scan_again_is_harmless_unless_its_settings_differ(farm):
    scan = random_scan()
    farm.open(scan)
    assert farm.declare(scan).status_code == 200
    problem_code(farm.declare(random_scan(scan.name, center=3)), 409)
    farm.send(scan, scan.slots)
    farm.check(scan)
    assert farm.declare(scan).status_code == 200
    problem_code(farm.declare(random_scan(scan.name, center=3)), 409)


def test_the_first_pixels_of_a_frame_stand_even_after_the_scan_is_complete(farm):
    scan = random_scan()
    other_pixels = scan.frames["projections"][1].tobytes()
    farm.open(scan)
    for slots in (scan.slots[:-1], scan.slots[-1:]):
        farm.send(scan, slots)
        assert farm.put(scan, "projections", 0).status_code == 200
        problem_code(farm.put(scan, "projections", 0, other_pixels), 409)
    farm.check(scan)
    eventually(lambda: farm.cluster()["audits_pending"] == 0)
    assert farm.put(scan, "projections", 0).status_code == 200
    problem_code(farm.put(scan, "projections", 0, other_pixels), 409)


def test_overload_is_refused_with_its_cause_and_passes_when_work_is_cancelled(start_farm):
    farm = start_farm(workers=3, gups=0.002, stall_after_s=300)  # Or the stores of a busy machine may be scarcer.
    accepted = []
    for _ in range(20):  # Each is 16 s of one worker's time, so they cannot all meet a deadline of 60 s.
        scan = random_scan(rows=64, columns=128, angles=30)
        if (reply := farm.declare(scan)).status_code != 201:
            break
        accepted.append(scan)
    assert accepted
    assert problem_code(reply, 429) == "overloaded"
    assert int(reply.headers["Retry-After"]) >= 1
    assert reply.json()["resource"] == "compute"
    problem_code(farm.ask("GET", scan_path(scan.name)), 404)
    assert farm.declare(accepted[0]).status_code == 200

    for earlier in accepted:
        assert farm.ask("POST", f"{scan_path(earlier.name)}/cancel").ok
    farm.open(scan)


def test_a_scan_that_cannot_be_stored_is_refused(farm):
    scan = random_scan(deadline_s=86_400, fps=0.001)
    scan.settings |= {"rows": 8192, "columns": 8192, "dtype": "float32", "angles_deg": list(range(30_000))}
    scan.settings["center"] = 4096
    reply = farm.declare(scan)
    assert problem_code(reply, 429) == "overloaded"
    assert reply.json()["resource"] in ("disk", "memory")


def test_a_stalled_scan_lists_its_missing_frames_blocks_nobody_and_completes_when_they_come(start_farm):
    farm, scan = start_farm(stall_after_s=1), random_scan()
    missing = [("flats", 1), ("projections", 4), ("projections", 11)]
    farm.open(scan)
    farm.send(scan, [slot for slot in scan.slots if slot not in missing])
    eventually(lambda: farm.status(scan)["saved_frames"] == len(scan.slots) - 3)
    farm.wait(scan, "stalled")
    status = farm.status(scan)
    assert [(kind, index) for kind, indices in status["missing_frames"].items() for index in indices] == missing
    assert status["final_slices"] == 0

    farm.run(random_scan())
    farm.send(scan, missing)
    farm.check(scan)


def test_a_cancelled_scan_keeps_its_frames_and_holds_no_worker(start_farm):
    farm, scan = start_farm(), random_scan()
    farm.open(scan)
    farm.send(scan, scan.slots[:-1])
    eventually(lambda: farm.total("leased_rows") > 0)
    for _ in range(2):
        assert farm.ask("POST", f"{scan_path(scan.name)}/cancel").ok
    status = farm.status(scan)
    assert (status["state"], status["saved_frames"]) == ("cancelled", len(scan.slots) - 1)
    assert problem_code(farm.put(scan, *scan.slots[-1]), 409) == "cancelled"
    assert problem_code(farm.ask("GET", f"{scan_path(scan.name)}/slices/0"), 409) == "not_final"
    eventually(lambda: farm.total("leased_rows") == 0)


def test_cancelling_a_complete_scan_takes_no_slice_away(farm):
    scan = random_scan()
    farm.run(scan)
    farm.ask("POST", f"{scan_path(scan.name)}/cancel")
    farm.check(scan)


@pytest.mark.parametrize("complete", [False, True], ids=["mid-scan", "complete"])
def test_a_deleted_scan_is_gone_for_every_request_and_from_the_disks(start_farm, complete):
    farm, scan = start_farm(), random_scan(rows=64, columns=64)
    path = scan_path(scan.name)

    def stored_bytes():
        """Without the page of noise by which each store tries its disk."""
        folders = [Path(node["data_dir"]) for node in farm.nodes.values() if node["role"] == "store"]
        try:
            files = (file for folder in folders for file in folder.rglob("*") if file != folder / "pulse")
            return sum(file.stat().st_size for file in files if file.is_file())
        except FileNotFoundError:  # Removed just now.
            return stored_bytes()

    farm.open(scan)
    farm.send(scan, scan.slots if complete else scan.slots[:-1])
    farm.wait(scan, "complete" if complete else "acquiring")
    one_frame = scan.frames["projections"][0].nbytes
    assert stored_bytes() > 10 * one_frame
    assert farm.ask("DELETE", path).ok

    replies = [farm.ask("GET", path + rest) for rest in ("", "/slices/0", "/previews/0", "/publications")]
    replies += [farm.declare(scan), farm.ask("POST", f"{path}/cancel"), farm.ask("DELETE", path)]
    replies += [farm.put(scan, *slot, b"short") for slot in scan.slots[-3:]]
    replies += [farm.put(scan, *slot) for slot in scan.slots[-3:]]
    assert {problem_code(reply, 410) for reply in replies} == {"deleted"}
    eventually(lambda: stored_bytes() < one_frame / 2)
