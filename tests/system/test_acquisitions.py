"""A scan stays bound to its acquisition while no coordinator leads, and when the ledger is lost."""

import asyncio

import msgspec
import numpy as np
import pytest

from checker.history import History
from checker.lab.layout import Layout
from checker.sim.rebuilding import back_up, lose_the_ledger
from checker.sim.rig import Rig
from slicefarm.model.acquisitions import prefix_of, successor
from slicefarm.model.errors import Problem
from slicefarm.model.scan import ScanSettings
from tests.detector.test_two_senders import ingest_of, offer
from tests.simulated import simulated
from tests.system import test_series as many
from tests.system.commands import succeeds
from tests.system.farm import ACQUISITION, problem_code, scan_path
from tests.system.scans import random_scan
from tests.system.test_rebuilding import lose_ledger, running
from tests.system.test_reviving import rebuild


@pytest.mark.parametrize("way_back", ["rebuild", "restore and rebuild", "restore"])
def test_a_refused_acquisition_gets_no_frame_in_although_the_stores_have_some(tmp_path, way_back):
    with running(folder := tmp_path / "farm", coordinators=1, stores=3) as farm:
        farm.open(scan := random_scan())
        farm.ingest, others = sorted(farm.ingest), sorted(ingest_of(farm, scan))
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        farm.kill("coordinator-0")  # So no audit tells the stores which has won.
        for slot in scan.slots[:9]:
            assert offer(farm, scan, farm.ingest[:1], *slot).status_code == 201
        # The other stores have not met the scan, so each writes its frame before the ledger refuses that.
        assert offer(farm, scan, others[1:2], *scan.slots[1]).status_code == 200
        assert problem_code(offer(farm, scan, others[2:], *scan.slots[-1], take=1), 409) == "conflict"
    lose_ledger(folder, backup if "restore" in way_back else None)
    with running(folder, coordinators=1, stores=3) as farm:
        if "rebuild" in way_back:
            assert rebuild(farm)["left"] == {}
        assert problem_code(offer(farm, scan, ingest_of(farm, scan), *scan.slots[-2], take=1), 409) == "conflict"
        assert farm.status(scan).items() >= {"saved_frames": 9, "acquisition": ACQUISITION}.items()
        farm.ingest = farm.declare(scan).json()["ingest"]
        farm.send(scan, scan.slots[9:])
        farm.check(scan)
        assert farm.status(scan)["acquisition"] == ACQUISITION


@pytest.mark.parametrize("way_back", ["rebuild", "restore and rebuild"])
def test_a_scan_that_was_handed_over_comes_back_with_both_senders_frames(tmp_path, way_back):
    def hand_over(saved_frames, to="heir"):
        asked = {"bound": ACQUISITION, "acquisition": to, "saved_frames": saved_frames}
        return farm.ask("POST", f"{scan_path(scan.name)}/handover", json=asked)

    with running(folder := tmp_path / "farm", coordinators=1, stores=3) as farm:
        farm.open(scan := random_scan())
        farm.send(scan, scan.slots[:6])
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        assert problem_code(hand_over(5), 409) == "conflict"
        farm.send(scan, scan.slots[6:9])
        heir = hand_over(9).json()["acquisition"]
        assert hand_over(9).json()["acquisition"] == heir
        assert problem_code(hand_over(9, to="another"), 409) == "conflict"
        farm.ingest = [url.replace(prefix_of(ACQUISITION), prefix_of(heir)) for url in farm.ingest]
        farm.send(scan, scan.slots[9:12])
    lose_ledger(folder, backup if "restore" in way_back else None)
    with running(folder, coordinators=1, stores=3) as farm:
        assert rebuild(farm)["left"] == {}
        assert farm.status(scan).items() >= {"saved_frames": 12, "acquisition": heir}.items()
        earlier = farm.declare(scan).json()["ingest"]
        assert problem_code(offer(farm, scan, earlier, *scan.slots[-1], take=1), 409) == "conflict"
        farm.ingest = [url.replace(prefix_of(ACQUISITION), prefix_of(heir)) for url in earlier]
        farm.send(scan, scan.slots[12:])
        farm.check(scan)


def test_no_other_acquisition_can_bind_a_scan_between_a_restore_and_the_rebuild(tmp_path):
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        farm.open(scan := random_scan())
        others = ingest_of(farm, scan)
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        farm.send(scan, scan.slots[:9])
    lose_ledger(folder, backup)
    with running(folder, coordinators=1) as farm:
        bare = [url.partition("/acquisitions/")[0] for url in ingest_of(farm, scan, "?dry_run=true")]
        urls = [url + others[0][others[0].index("/acquisitions/") :] for url in bare]
        for url in (urls[0], bare[1]):
            reply = farm.http.put(f"{url}{scan_path(scan.name)}/flats/0", scan.frames["flats"][1].tobytes())
            assert problem_code(reply, 503) == "awaits_rebuild"
        assert rebuild(farm)["left"] == {}
        assert problem_code(offer(farm, scan, urls, *scan.slots[-1], take=1), 409) == "conflict"
        assert farm.status(scan)["saved_frames"] == 9


def test_a_series_and_an_ended_scan_come_back_with_their_acquisition(tmp_path):
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        farm.run(ended := random_scan())
        many.begin(farm, series := many.random_series(30, max_projections=30))
        assert many.put(farm, series, range(6)).ok
    lose_ledger(folder, None)
    with running(folder, coordinators=1) as farm:
        rebuild(farm)
        farm.ingest = ingest_of(farm, series)
        assert problem_code(many.put(farm, series, range(6, 30)), 409) == "conflict"
        assert farm.status(series)["acquisition"] == farm.status(ended)["acquisition"] == ACQUISITION


OWN, OTHERS = np.random.default_rng(0).integers(1000, 2000, (2, 24, 2, 16), np.uint16)


async def send(client, frames, indexes):
    await asyncio.gather(*(client.put_frame("g/a", "projections", index, frames[index]) for index in indexes))


async def handed_over(rig, first, heir, is_series):
    """After 13 of its 25 frames. Returns a backup that has one."""
    turning = {"angle_start_deg": 0, "angle_step_deg": 15, "max_projections": 24, "window": 12}
    angles = turning if is_series else {"angles_deg": [7.5 * number for number in range(24)]}
    settings = msgspec.convert({"rows": 2, "columns": 16, "center": 7.5, "flats": 1, "darks": 0} | angles, ScanSettings)
    await first.open("g/a", settings, "first")
    await first.put_frame("g/a", "flats", 0, OWN[0] + 1000)
    backup = await back_up(rig, 1)
    await send(first, OWN, range(12))
    await heir.open("g/a", settings)
    await heir.hand_over("g/a", "first", "heir", 13)
    return backup


@pytest.mark.parametrize("is_series", [False, True])
@simulated()
async def test_the_earlier_sender_stays_shut_out_after_a_restore_from_before_the_handover(is_series):
    async with (rig := Rig(Layout(workers=1))).running(History()), rig.client() as first, rig.client() as heir:
        backup = await handed_over(rig, first, heir, is_series)
        await send(heir, OWN, range(12, 15))
        lose_the_ledger(rig, backup, has_power=True)
        rig.start()
        sending = asyncio.create_task(send(first, OTHERS, [20]))
        await asyncio.sleep(10)
        assert not (await heir.rebuild()).left
        with pytest.raises(Problem, match="another"):
            await sending
        status = await heir.status("g/a")
        assert (status.saved_frames, status.acquisition) == (16, successor("first", "heir"))


@pytest.mark.parametrize("is_series", [False, True])
@pytest.mark.parametrize("heir_sends", [0, 8])
@pytest.mark.parametrize("is_restored", [False, True])
@simulated()
async def test_a_rebuild_records_no_frame_that_the_earlier_sender_sent_after_a_handover(
    is_restored, heir_sends, is_series
):
    """The stores have no receipts left, as after a million later frames."""
    async with (rig := Rig(Layout(workers=1))).running(History()), rig.client() as first, rig.client() as heir:
        backup = await handed_over(rig, first, heir, is_series)
        for index in range(18, 24):
            with pytest.raises(Problem, match="another"):
                await send(first, OTHERS, [index])
        for index in range(12, 12 + heir_sends):
            await send(heir, OWN, [index])
        lose_the_ledger(rig, backup if is_restored else None, has_power=True)
        for disk in rig.disks.values():
            (disk.root / "receipts").unlink(missing_ok=True)
        rig.start()
        assert not (await heir.rebuild()).left
        status = await heir.status("g/a")
        assert (status.saved_frames, status.acquisition) == (13 + heir_sends, successor("first", "heir"))
        await send(heir, OWN, range(12 + heir_sends, 24))
        assert (await heir.wait("g/a")).state == "complete"
