"""The feed of events, through a real cluster."""

from concurrent.futures import ThreadPoolExecutor

from slicefarm import Client
from tests.system.farm import problem_code
from tests.system.scans import random_scan


def test_events_keep_their_order_through_a_crash_and_reach_only_their_group(start_farm):
    farm, own, other = start_farm(workers=1), random_scan(), random_scan()
    other.name = "others/scan"
    with Client.from_file(farm.file) as operator, ThreadPoolExecutor(1) as waiter:
        token = operator.issue_token(own.name.partition("/")[0]).token
        assert operator.events() == []
        waiting = waiter.submit(operator.events, 0, 120)
        farm.open(other)
        assert [(each.seq, each.scan, each.event) for each in waiting.result()] == [(1, other.name, "accepted")]
        operator.cancel(other.name)
        farm.run(own)
        before = operator.events(0)
        farm.kill("coordinator-0")
        farm.restart("coordinator-0")
        operator.delete(own.name)
        *earlier, last = operator.events(0)
        assert earlier == before and (last.seq, last.event) == (len(before) + 1, "deleted")
    seen = farm.ask("GET", "/v1/events?after=0", headers={"Authorization": f"Bearer {token}"}).json()["events"]
    assert {each["scan"] for each in seen} == {own.name}
    lasting = [each["event"] for each in seen if each["event"] not in ("stalled", "resumed")]
    assert lasting == ["accepted", "complete", "deleted"]
    assert problem_code(farm.ask("GET", "/v1/events?after=99"), 410) == "events_missed"
