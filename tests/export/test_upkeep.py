"""`nodes`, `drain` and `archive`, as an operator runs them."""

import json
import subprocess
import sys

from tests.export.readers import assert_holds
from tests.system.commands import refusal, slicefarm
from tests.system.scans import random_scan
from tests.waiting import eventually


def says(farm, *arguments):
    result = slicefarm(*arguments, "--cluster", farm.file)
    assert result.returncode == 0, result.stderr
    return result.stdout


def line_about(farm, node):
    return next(line for line in says(farm, "nodes").splitlines() if line.startswith(node))


def test_a_drained_node_can_be_stopped(start_farm):
    farm = start_farm()
    farm.run(scan := random_scan())
    assert len(json.loads(says(farm, "nodes", "--json"))["stores"]) == 3
    for node in ("worker-0", "store-0"):
        assert says(farm, "drain", node) == f"{node} is empty, and can be stopped.\n"
        assert "up, drained" in line_about(farm, node)
    assert "back in use" in says(farm, "drain", "worker-0", "--undo")
    assert "drain" not in line_about(farm, "worker-0")
    assert "Add a store first" in refusal("drain", "store-1", "--cluster", farm.file)
    assert "No store or worker" in refusal("drain", "store-9", "--cluster", farm.file)
    farm.kill("store-0")
    farm.kill("store-1")
    farm.check(scan)


def test_a_script_hears_of_a_dead_worker_until_it_is_retired(start_farm):
    farm = start_farm()
    farm.kill("worker-1")
    eventually(lambda: "worker-1" in farm.cluster()["health"]["summary"])
    asked = slicefarm("health", "--cluster", farm.file)
    assert asked.returncode == 1 and asked.stdout.startswith("WARNING: Nothing is heard from 1 worker (worker-1).")
    assert 'slicefarm_alarms{code="worker_down",level="warning"} 1.0' in farm.get("/metrics").text
    assert "No worker is named 'worker-9'" in refusal("retire", "worker-1", "worker-9", "--cluster", farm.file)
    assert "is running" in refusal("retire", "worker-0", "--cluster", farm.file)
    eventually(lambda: not farm.cluster()["health"]["unproven"])  # Until then no store is spare.
    says(farm, "retire", "worker-1")
    assert says(farm, "health").startswith("All is well. It has no coordinator or ledger or worker to spare.")


def test_a_drain_that_cannot_end_names_its_scan_and_what_to_do(start_farm):
    farm = start_farm(workers=1)
    farm.run(scan := random_scan())
    farm.kill("store-1")
    eventually(lambda: not farm.cluster()["stores"][1]["healthy"])
    command = [sys.executable, "-m", "slicefarm", "drain", "store-0", "--cluster", farm.file]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as draining:
        try:
            assert scan.name in next(line for line in draining.stderr if "still holds" in line)
            assert "two other machines" in next(line for line in draining.stderr if "still holds" not in line)
            farm.restart("store-1")
            assert draining.wait() == 0
        finally:
            draining.kill()


def test_archived_scans_are_marked_and_can_be_exported(start_farm, tmp_path):
    (tmp_path / "archive").mkdir()
    farm, scans = start_farm(workers=1, archive_dir=tmp_path / "archive"), [random_scan(), random_scan(columns=520)]
    for scan in scans:
        farm.run(scan)
    assert says(farm, "archive", *(scan.name for scan in scans)) == "".join(f"{s.name} is archived.\n" for s in scans)
    assert says(farm, "scans").count("complete, archived") == 2
    says(farm, "export", scans[1].name, tmp_path / "volume.h5")
    assert_holds(tmp_path / "volume.h5", scans[1].reference)


def test_ready_passes_on_a_cluster_that_is_whole(start_farm):
    farm = start_farm(workers=1, stores=2)
    result = slicefarm("ready", "--config", farm.file.with_name("config.toml"), "--patience-s", "60")
    assert result.returncode == 0, result.stderr
