"""The operators' view, and the page while nodes fail."""

import contextlib
import re
import shutil
import signal
from pathlib import Path

import pytest
from playwright.sync_api import expect

from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_loss import copies_of, settled
from tests.waiting import eventually

BUSY = re.compile(r"compute ([5-9]\d|100)%")


def test_operators_see_work_leases_traffic_and_failures(start_farm, visitor):
    scan = random_scan(rows=32, columns=256, angles=300, deadline_s=3600)
    farm = start_farm(gups=scan.updates / 1e9 / 2 / 8, link_mb_s=50)  # About 8 s of work.
    page = visitor.open(farm)
    page.get_by_role("link", name="Cluster", exact=True).click()
    worker = page.get_by_role("row", name="worker-0")
    expect(worker).to_contain_text("compute 0%")
    farm.open(scan)
    farm.send(scan, scan.slots[:-1])
    expect(page.get_by_label("Link")).to_contain_text(re.compile(r"fetching [\d.]+ [kM]B/s"))
    expect(page.get_by_label("Link")).to_contain_text("50 MB/s, the link's capacity")
    expect(worker).to_contain_text(BUSY)
    expect(worker).to_contain_text(re.compile(re.escape(scan.name) + r", rows \d+"))
    # The legend is rounded, so it says 50% while the chart is still 0.495 high.
    eventually(lambda: worker.locator("path.compute").evaluate("path => path.getBBox().height") >= 0.5, patience_s=30)

    assert farm.ask("PUT", "/v1/cluster/draining/worker-1").ok
    expect(page.get_by_role("row", name="worker-1")).to_contain_text("drain")
    farm.kill("worker-0")
    farm.kill("store-2")
    expect(worker).to_contain_text("down")
    expect(page.get_by_label("Stores").get_by_role("listitem").filter(has_text="store-2")).to_contain_text("silent")
    expect(page.get_by_role("listitem").filter(has_text="store-1")).to_contain_text(re.compile(r"B free of \d"))
    farm.restart("worker-0")
    expect(worker).to_contain_text("healthy")
    expect(worker).not_to_contain_text(re.compile(r"(compute|fetch) -"))
    page.set_viewport_size({"width": 360, "height": 740})
    assert not visitor.overflows()


@pytest.mark.skipif(not shutil.which("etcd"), reason="Several coordinators need etcd")
def test_the_page_outlives_the_coordinator_that_served_it(start_farm, visitor):
    farm, scan = start_farm(coordinators=2, tls=True), random_scan(fps=0.01)
    farm.open(scan)
    farm.send(scan, scan.slots[:8])
    leader = farm.cluster()["leader"]
    first = int(leader[-1])
    for endpoint in (farm.endpoints[1 - first], farm.endpoints[first]):
        page = visitor.open(farm, scan.name, endpoint=endpoint)
        expect(visitor.part("frames")).to_have_text("8 of 16")
    farm.kill(leader)
    farm.send(scan, scan.slots[8:])
    expect(page.get_by_role("heading", name="Row 5, final")).to_be_visible()
    expect(visitor.part("offline")).to_be_hidden()
    page.get_by_role("button", name="Re-run").click()
    expect(page.get_by_role("heading", level=1)).to_have_text(f"{scan.name}-rerun")


def test_the_page_says_when_stores_or_coordinators_are_silent_and_recovers(start_farm, visitor):
    farm, scan = start_farm(stores=2), random_scan()
    farm.run(scan)
    page = visitor.open(farm, scan.name)
    expect(page.get_by_role("heading", name="Row 5, final")).to_be_visible()
    farm.signal("coordinator-0", signal.SIGSTOP)
    expect(page.get_by_text("No coordinator is answering")).to_be_visible()
    expect(page.get_by_label("Health")).to_contain_text("Alarm The cluster does not say how it is.")
    farm.signal("coordinator-0", signal.SIGCONT)
    expect(visitor.part("offline")).to_be_hidden()

    farm.kill("store-0")
    farm.kill("store-1")
    page.reload()
    expect(page.get_by_role("region", name="Slice").get_by_text("No store that holds this")).to_be_visible()
    farm.restart("store-0")
    expect(page.get_by_role("heading", name="Row 5, final")).to_be_visible()
    expect(page.get_by_role("button", name="Enlarge")).to_have_count(2)  # Both cuts are back, with every pixel.
    page.get_by_label("Every pixel").uncheck()
    expect(page.get_by_text("from 10 of 10 rows")).to_be_visible()


def test_a_store_that_reports_but_cannot_write_is_not_called_well(start_farm, visitor):
    def obstruct():
        """Puts a file in the way of a new scan's folder. Two stores have that already, for its declaration."""
        farm.open(scan := random_scan())
        scan_id = farm.get(f"{scan_path(scan.name)}/recipe").json()["id"]
        for store in ("store-0", "store-1", "store-2"):
            with contextlib.suppress(FileExistsError):
                Path(farm.nodes[store]["data_dir"], "blobs", scan_id).touch(exist_ok=False)
                return store, scan
        return None

    farm = start_farm()
    store, scan = eventually(obstruct)
    farm.send(scan, scan.slots)
    page = visitor.open(farm)
    expect(page.get_by_label("Health")).to_contain_text(f"fails at its work. {store}: ")


def test_lost_data_raises_an_alarm_that_names_the_scan(start_farm, visitor):
    farm = start_farm()
    settled(farm, scan := random_scan())
    page = visitor.open(farm)
    for copy in copies_of(farm, scan, "flats.0."):
        copy.unlink()
    expect(page.get_by_text("DATA LOST")).to_be_visible()
    page.get_by_role("link", name="Cluster").click()
    expect(page.get_by_label("Health")).to_contain_text(f"Alarm Data is lost in 1 scan ({scan.name}).")
