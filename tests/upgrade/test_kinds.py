"""Every kind of scan, in every state, gives the same answers through an interrupted upgrade and two more restarts."""

import json
import shutil
import signal
from pathlib import Path
from unittest.mock import patch

import pytest

from checker.lab.copies import copies_in
from slicefarm import Client
from slicefarm.blobs.format import HEADER
from slicefarm.blobs.forms import STRIPS_MAGIC
from slicefarm.ledger.formats import read_stamp
from slicefarm.local import cluster
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.model.versions import KNOWN
from tests.system.commands import slicefarm
from tests.system.farm import scan_path
from tests.system.test_rebuilding import lose_ledger
from tests.system.test_reviving import sidecars_in
from tests.upgrade.test_released_data import assert_holds, reopened
from tests.upgrade.write_kinds import KINDS, answers, finish, idle, names, scan_of, series_of
from tests.waiting import eventually


def all_answers(farm):
    found = {name: answers(farm, name) for name in names(farm)}
    listed = {status["name"]: status for status in farm.get("/v1/scans?limit=1000").json()["scans"]}
    with Client.from_file(farm.file) as client:
        for name, told in found.items():
            assert listed[name].items() >= (told["status"] | {"missing_frames": {}}).items()
            if told["slices"]:
                side = told["status"]["slice_columns"]
                assert (told["slices"][0][0], client.volume(name).shape[1]) == (side, side), name
            del told["status"]["archive"]
    return found


def without_wording(answer):
    """A later release may word its warnings and findings differently."""
    if not isinstance(answer, dict):
        return answer
    return {
        key: len(part) if key in ("warnings", "findings") else without_wording(part) for key, part in answer.items()
    }


def kill_while_upgrading(folder):
    """Every node dies as soon as the first has taken its folder over."""

    def kill_all(_, __, processes):
        eventually(lambda: any(read_stamp(node) == KNOWN.newest for node in folder.glob("*-[0-9]")), patience_s=120)
        for program in processes.programs:
            program.signal_group(signal.SIGKILL)
        raise InterruptedError

    with patch.object(cluster, "wait_until_ready", kill_all), pytest.raises(InterruptedError), reopened(folder):
        pass


def kill_while_finalising(folder):
    """Every node dies as soon as the ledger has the new version."""
    with reopened(folder) as farm:
        eventually(lambda: farm.ask("POST", "/v1/cluster/finalize").ok)
        for name in farm.nodes:
            farm.signal(name, signal.SIGKILL)


def has_layers(blobs):
    """These slices have one strip each, so a second block is a second layer."""
    return any(magic == STRIPS_MAGIC and blocks > 1 for magic, blocks, _ in map(HEADER.unpack_from, blobs))


@pytest.mark.slow
@pytest.mark.parametrize(
    "releases", ["0.4.0", "0.5.0", "0.4.0-0.5.0", "0.6.0", "0.7.0", "0.8.0", "0.9.0", "0.10.0", "0.11.0"]
)
def test_answers_last_through_an_interrupted_upgrade_and_two_restarts(tmp_path, releases):
    (fixture,) = Path(__file__).parent.glob(f"kinds-{releases}.*")
    shutil.unpack_archive(fixture, folder := tmp_path / "cluster")
    released = json.loads((folder / "answers.json").read_text())
    if "0.6.0" <= releases <= "0.8.0":
        assert has_layers(copy.read_bytes() for copy in copies_in(folder / "store-0") if "slices" in copy.name)
        assert has_layers(file.read_bytes() for file in folder.glob("archive/*/slices.*"))
    (kill_while_finalising if releases in ("0.9.0", "0.10.0", "0.11.0") else kill_while_upgrading)(folder)
    with reopened(folder) as farm:
        assert farm.get("/v1/cluster/versions").json()["version"] == KNOWN.newest
        found = all_answers(farm)
        assert found.keys() == released.keys()
        for name, told in released.items():
            del told["status"]["archive"]
            assert_holds(without_wording(found[name]), without_wording(told))
        for scan in (scan_of(kind, "unfinished") for kind in KINDS if f"unfinished/{kind}" in released):
            if releases.startswith("0.4.0"):  # Its defaults were others.
                recipe = found[scan.name]["recipe"]["settings"]
                scan.settings.update(tolerance=recipe["tolerance"], slice_width=recipe["slice_width"])
            finish(farm, scan)
        if (series := series_of("unfinished")).name in released:
            finish(farm, series)
            assert (
                answers(farm, f"{series.name}/volumes/2")["slices"]
                == released["complete/series"]["volumes"]["2"]["slices"]
            )
        first = all_answers(farm)
        assert first["unfinished/zeros"]["recipe"]["settings"]["skip_projections"] == [3, 7]
        idle(farm)

    with reopened(folder) as farm:
        assert all_answers(farm) == first
        ended = [name for name in first if first[name]["status"]["state"] != "stalled"]
        for name in ended:  # That stores each scan's settings and status again.
            assert farm.ask("POST", f"{scan_path(name)}/archive").ok
        eventually(lambda: all(farm.get(scan_path(name)).json()["archive"] == "done" for name in ended))
        idle(farm)

    with reopened(folder) as farm:
        assert all_answers(farm) == first


def test_copies_of_0_5_0_whose_index_is_lost_are_made_again_from_the_other_store(tmp_path):
    """Their pack does not describe them, so the index cannot be rebuilt."""
    shutil.unpack_archive(Path(__file__).with_name("kinds-0.5.0.zip"), folder := tmp_path / "cluster")

    def held():
        return {(copy.folder.name, copy.name) for copy in copies_in(folder / "store-0")}

    archived = {scan.name for scan in (folder / "archive").iterdir()}
    wanted = {(scan, name) for scan, name in held() if scan not in archived and name.startswith(FRAME_KINDS)}
    for index in folder.glob("store-0/blobs/*/index"):
        index.unlink()
    assert wanted and not wanted & held()
    with reopened(folder) as farm:
        eventually(lambda: wanted <= held())
        assert all(not told["status"]["lost"] for told in all_answers(farm).values())


def test_publications_that_0_9_0_gave_of_an_unfinished_series_outlast_the_ledger(tmp_path):
    shutil.unpack_archive(Path(__file__).with_name("kinds-0.9.0.tar.xz"), folder := tmp_path / "cluster")
    volumes = json.loads((folder / "answers.json").read_text())[name := "unfinished/series"]["volumes"]
    with reopened(folder) as farm:
        eventually(lambda: len({it.name for it in sidecars_in(folder) if "listed" in it.name}) == len(volumes))
        idle(farm)
    lose_ledger(folder, None)
    with reopened(folder) as farm:
        farm.kill("worker-0")  # So no slice is computed again.
        slicefarm("rebuild", "--cluster", farm.file)
        for number, told in volumes.items():
            assert_holds(answers(farm, f"{name}/volumes/{number}")["publications"], told["publications"])
