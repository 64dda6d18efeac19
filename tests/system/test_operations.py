"""Every operation, on every kind of scan, in every state and after every upheaval. Each works, or says why not."""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from slicefarm import Client, Problem
from slicefarm.export import export_frames, export_slices
from slicefarm.model.recipe import Rerun, Sweep
from slicefarm.model.sectors import in_sectors
from tests.system.scans import random_scan
from tests.system.test_drains import drain
from tests.system.test_rebuilding import lose_ledger, running
from tests.system.test_series import random_series
from tests.waiting import eventually

# A cell is "ok", or the code of the refusal. Those that are not complete lack projection 20, which is in volume 1.
TABLE = """
                           read       view       preview     report   rerun           partial  sweep           export     frames  archive    cancel   delete
narrow-complete            ok         ok         ok          ok       ok              ok       ok              ok         ok      ok         ok       ok
narrow-stalled             not_final  not_final  ok          ok       frames_missing  ok       frames_missing  stalled    ok      not_ended  ok       ok
narrow-cancelled           not_final  not_final  no_preview  ok       frames_missing  ok       frames_missing  cancelled  ok      ok         ok       ok
wide-complete              ok         ok         ok          ok       ok              ok       ok              ok         ok      ok         ok       ok
wide-stalled               not_final  not_final  ok          ok       frames_missing  ok       frames_missing  stalled    ok      not_ended  ok       ok
wide-cancelled             not_final  not_final  no_preview  ok       frames_missing  ok       frames_missing  cancelled  ok      ok         ok       ok
rerun                      ok         ok         ok          ok       ok              ok       ok              ok         ok      ok         ok       ok
sweep                      ok         ok         ok          ok       ok              ok       ok              ok         invalid ok         ok       ok
series-complete/volumes/1  ok         ok         ok          invalid  invalid         invalid  invalid         ok         ok      invalid    invalid  invalid
series-stalled/volumes/0   ok         ok         ok          invalid  invalid         invalid  invalid         ok         ok      invalid    invalid  invalid
series-stalled/volumes/1   not_final  not_final  ok          invalid  invalid         invalid  invalid         stalled    ok      invalid    invalid  invalid
series-cancelled/volumes/0 ok         ok         ok          invalid  invalid         invalid  invalid         ok         ok      invalid    invalid  invalid
series-cancelled/volumes/1 not_final  not_final  no_preview  invalid  invalid         invalid  invalid         cancelled  ok      invalid    invalid  invalid
series-rerun/volumes/1     ok         ok         ok          invalid  invalid         invalid  invalid         ok         ok      invalid    invalid  invalid
series-complete            invalid    invalid    invalid     ok       ok              ok       ok              ok         ok      ok         ok       ok
series-stalled             invalid    invalid    invalid     ok       waits           ok       ok              stalled    ok      not_ended  ok       ok
series-cancelled           invalid    invalid    invalid     ok       failed          ok       ok              cancelled  ok      ok         ok       ok
series-rerun               invalid    invalid    invalid     ok       ok              ok       ok              ok         ok      ok         ok       ok
"""  # noqa: E501
OPERATIONS, *ROWS = map(str.split, TABLE.strip().splitlines())
EXPECTED = {f"g/{name}": dict(zip(OPERATIONS, cells, strict=True)) for name, *cells in ROWS}
SWEEP = Rerun(sweep=Sweep(row=1, centers=(7, 8)))


def set_up(farm, client):
    for state in ("complete", "stalled", "cancelled"):
        scans = {
            "narrow": random_scan(rows=2, angles=24),
            "wide": random_scan(rows=2, columns=512, angles=128),
            "series": random_series(24),
        }
        for kind, scan in scans.items():
            scan = type(scan)(f"g/{kind}-{state}", scan.settings, scan.frames)
            farm.open(scan)
            farm.send(scan, [slot for slot in scan.slots if state == "complete" or slot != ("projections", 20)])
            if kind == "series":
                client.finish(scan.name, 24)
                client.wait(f"{scan.name}/volumes/0")
            if state == "cancelled":
                client.cancel(scan.name)
    client.wait("g/wide-complete")
    assert in_sectors(client.recipe("g/wide-complete").settings)
    client.wait(client.rerun("g/narrow-complete", "rerun", Rerun(filter="hann")).name)
    client.wait(client.rerun("g/narrow-complete", "sweep", SWEEP).name)
    client.wait(client.rerun("g/series-cancelled", "series-rerun", Rerun(incomplete=True)).name)
    client.wait("g/series-complete")
    eventually(lambda: all(client.status(f"g/{kind}-stalled").state == "stalled" for kind in scans))


def outcome(client, folder, operation, name):
    new = uuid.uuid4().hex

    def again(asked):
        status = client.wait(client.rerun(name, new, asked).name, 2 if EXPECTED[name][operation] == "waits" else 60)
        client.delete(status.name)
        if status.state != "complete":
            raise Problem(409, "waits", "It follows its series.")

    def preview():
        deadline = time.monotonic() + 30
        while True:
            try:
                return client.preview(name, 1)
            except Problem as problem:
                if "Ask again" not in problem.detail or time.monotonic() > deadline:
                    raise

    calls = {
        "read": lambda: client.slice(name, 1),
        "view": lambda: client.region(name, np.s_[:1], np.s_[:4]),
        "preview": preview,
        "rerun": lambda: again(Rerun(sharp=True)),
        "partial": lambda: again(Rerun(incomplete=True)),
        "sweep": lambda: again(SWEEP),
        "export": lambda: export_slices(client, name, folder / f"{new}.h5"),
        "frames": lambda: export_frames(client, name, folder / f"{new}.h5"),
    }
    try:
        calls.get(operation, lambda: getattr(client, operation)(name))()
    except Problem as problem:
        return problem.code
    return "ok"


def final_slices(client):
    return {name: client.volume(name).tobytes() for name, row in EXPECTED.items() if row["read"] == "ok"}


def wrong_cells(client, folder):
    wrong = []
    with ThreadPoolExecutor(4) as threads:
        for operation in OPERATIONS:
            found = {name: threads.submit(outcome, client, folder, operation, name) for name in EXPECTED}
            wrong += [
                f"{operation} {name}: {it.result()}"
                for name, it in found.items()
                if it.result() != EXPECTED[name][operation]
            ]
    return "\n".join(wrong)


@pytest.mark.slow
@pytest.mark.parametrize("upheaval", ["none", "takeover", "drain", "archive", "rebuild"])
def test_each_operation_works_or_is_refused_for_its_reason(tmp_path, upheaval):
    folder, coordinators = tmp_path / "farm", 1 + (upheaval == "takeover")
    with running(folder, coordinators, stores=3) as farm, Client.from_file(farm.file) as client:
        set_up(farm, client)
        before = final_slices(client)
        if upheaval == "takeover":
            farm.take_over()
        elif upheaval == "drain":
            drain(farm, "store-0")
            farm.kill("store-0")
        elif upheaval == "archive":
            names = [client.archive(name).name for name, row in EXPECTED.items() if row["archive"] == "ok"]
            eventually(lambda: all(client.status(name).archive == "done" for name in names), 120)
        if upheaval != "rebuild":
            assert final_slices(client) == before
            assert wrong_cells(client, tmp_path) == ""
            return
        eventually(lambda: not farm.cluster()["audits_pending"])
    lose_ledger(folder, None)
    with running(folder, coordinators, stores=3) as farm, Client.from_file(farm.file) as client:
        client.rebuild()
        assert final_slices(client) == before
        eventually(lambda: all(client.status(name).state == "stalled" for name in EXPECTED if name.endswith("stalled")))
        assert wrong_cells(client, tmp_path) == ""
