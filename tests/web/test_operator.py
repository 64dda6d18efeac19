"""The operator's page must never look healthy when the cluster is not."""

import re
import signal

from playwright.sync_api import expect

from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_refusals import HUGE
from tests.web.test_list import issue_token
from tests.web.visitor import IN_BOTH_RIGS

pytestmark = IN_BOTH_RIGS

WELL = "OK All is well. Any one node may fail."


def role(page, name):
    return page.get_by_label("Roles").get_by_role("listitem").filter(has_text=name)


def verdict(page):
    return page.get_by_label("Health").get_by_role("link")


def test_a_killed_worker_is_down_once_until_it_is_retired(site, visitor):
    page = visitor.open(site, address="#/cluster")
    expect(verdict(page)).to_have_text(WELL)
    expect(page.get_by_label("Resources")).to_contain_text(re.compile(r"limit.*Busy cores\d+% of 2 cores"))
    site.kill("worker-1")
    expect(verdict(page)).to_contain_text("Nothing is heard from 1 worker (worker-1). Start it again, or retire")
    site.restart("worker-1")
    expect(verdict(page)).to_have_text(WELL)
    site.kill("worker-1")
    expect(page.get_by_role("row", name="worker-1")).to_contain_text("down")
    expect(visitor.part("workerCount")).to_contain_text("1 of 2 healthy")

    site.take_over()  # The next leader has never heard from it.
    expect(role(page, "Workers")).to_have_text(re.compile(r"1 of 2 up\s*None to spare\s*Down: worker-1"))
    expect(page.get_by_role("row", name="worker-1")).not_to_contain_text("GUPS")
    page.once("dialog", lambda dialog: dialog.accept())
    page.get_by_role("button", name="Retire worker-1").click()
    expect(verdict(page)).to_have_text("OK All is well. It has no worker to spare.")
    expect(page.get_by_role("row", name="worker-1")).to_have_count(0)


def test_standbys_and_ledger_members_are_missed_and_a_stopped_cluster_says_why(site, visitor):
    page = visitor.open(site, address="#/cluster")
    expect(role(page, "Ledger")).to_have_text(re.compile(r"3 of 3 up\s*1 more may fail"))
    expect(verdict(page)).to_have_text(WELL)
    site.kill(standby := f"coordinator-{1 - int(site.cluster()['leader'][-1])}")
    site.kill("ledger-2")
    expect(role(page, "Coordinators")).to_have_text(re.compile(rf"1 of 2 up\s*None to spare\s*Down: {standby}"))
    expect(role(page, "Ledger")).to_have_text(re.compile(r"2 of 3 up\s*None to spare\s*Down: ledger-2"))
    expect(verdict(page)).to_contain_text("Warning The ledger lacks 1 member (ledger-2)")
    expect(page.get_by_label("Other alarms")).to_contain_text(f"The leader lacks 1 standby ({standby})")

    site.signal("ledger-1", signal.SIGSTOP)
    try:
        expect(verdict(page)).to_contain_text("Alarm The cluster has stopped, because the ledger lacks 2 members")
        expect(page.locator(".stale")).to_contain_text("worker-0")
        assert not re.search("http|Error", page.locator("body").inner_text())
    finally:
        site.signal("ledger-1", signal.SIGCONT)
    expect(verdict(page)).to_contain_text("Warning")


def test_the_loss_of_both_holders_raises_an_alarm_that_names_the_scan(site, visitor):
    site.run(scan := random_scan())
    page = visitor.open(site)
    expect(verdict(page)).to_have_text(WELL)
    site.kill("store-0")
    site.kill("store-1")
    expect(verdict(page)).to_contain_text(re.compile(rf"Alarm Data is unreachable in \d scans? \(.*{scan.name}"))
    verdict(page).click()
    expect(page.get_by_label("Other alarms")).to_contain_text("No frame can be saved")


def test_a_scan_without_workers_waits_for_them_and_then_misses_its_deadline(site, visitor):
    site.open(scan := random_scan(deadline_s=8, fps=0.01))
    page = visitor.open(site, scan.name)
    site.kill("worker-0")
    site.kill("worker-1")
    site.send(scan, scan.slots)
    expect(visitor.part("state")).to_have_text("waiting for workers")
    expect(verdict(page)).to_contain_text("Alarm No worker can take work")
    verdict(page).click()
    expect(page.get_by_label("Other alarms")).to_contain_text(f"The deadline was missed by 1 scan ({scan.name})")
    site.ask("POST", f"{scan_path(scan.name)}/cancel")


def test_refusals_of_every_kind_are_listed_and_outlast_their_leader(site, visitor):
    group, token = issue_token(site)
    site.run(scan := random_scan(f"{group}/taken"))
    page, reasons = visitor.open(site, token=token), {}
    for name, (status, changes) in {
        "taken": (409, {"rows": 3}),
        "odd": (422, {"rows": 0}),
        "huge": (429, HUGE),
    }.items():
        reply = site.ask("PUT", scan_path(f"{group}/{name}"), json=scan.settings | changes)
        assert reply.status_code == status
        reasons[name] = reply.json()["detail"]
    refusals = page.get_by_label("Refused scans").get_by_role("listitem")
    page.wait_for_timeout(1500)  # In a burst, the last second's are not durable.
    site.take_over()
    site.run(random_scan(f"{group}/later"))
    expect(page.get_by_role("rowheader")).to_have_count(2)
    expect(refusals).to_have_count(3)
    for name, reason in reasons.items():
        expect(refusals.filter(has_text=f"{group}/{name} was refused")).to_contain_text(reason)
    expect(page.get_by_label("Health")).to_be_hidden()
    site.run(random_scan(f"{group}/huge"))
    expect(refusals).to_have_count(2)


def test_the_list_keeps_its_place_while_scans_come_and_go_and_on_the_way_back(site, visitor):
    group, token = issue_token(site)

    def add(numbers):
        for number in numbers:
            site.open(scan := random_scan(f"{group}/n{number}", rows=1))
            site.ask("POST", f"{scan_path(scan.name)}/cancel")

    add(range(70))
    page = visitor.open(site, token=token)
    names = page.get_by_role("rowheader").get_by_role("link")
    expect(names).to_have_count(50)
    page.get_by_role("button", name="Older").click()
    expect(names).to_have_text(older := [f"{group}/n{number}" for number in range(19, -1, -1)])
    add(range(70, 73))
    assert site.ask("DELETE", scan_path(f"{group}/n60")).ok and site.ask("DELETE", scan_path(older.pop())).ok
    expect(names).to_have_text(older)

    names.last.scroll_into_view_if_needed()
    assert (scrolled := page.evaluate("scrollY")) > 0
    names.last.click()
    expect(page.get_by_role("heading", level=1)).to_have_text(older[-1])
    page.evaluate("history.back()")
    expect(names).to_have_text(older)
    assert page.evaluate("scrollY") == scrolled
    page.get_by_label("Find by name").fill("n51")
    expect(names).to_have_text([f"{group}/n51"])
