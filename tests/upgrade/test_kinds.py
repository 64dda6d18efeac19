"""Every kind of scan, in every state, gives the same answers through an upgrade and two more restarts."""

import json
import shutil
from pathlib import Path

import pytest

from checker.lab.copies import copies_in
from slicefarm import Client
from slicefarm.model.scan import FRAME_KINDS
from tests.system.farm import scan_path
from tests.upgrade.test_released_data import assert_holds, reopened
from tests.upgrade.write_kinds import KINDS, answers, finish, idle, names, scan_of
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


@pytest.mark.parametrize("releases", ["0.4.0", "0.5.0", "0.4.0-0.5.0", "0.6.0"])
def test_answers_last_through_an_upgrade_and_two_restarts(tmp_path, releases):
    shutil.unpack_archive(Path(__file__).with_name(f"kinds-{releases}.zip"), folder := tmp_path / "cluster")
    released = json.loads((folder / "answers.json").read_text())
    with reopened(folder) as farm:
        found = all_answers(farm)
        assert found.keys() == released.keys()
        for name, told in released.items():
            del told["status"]["archive"]
            assert_holds(without_wording(found[name]), without_wording(told))
        for kind in KINDS:
            scan = scan_of(kind, "unfinished")
            if releases.startswith("0.4.0"):  # Its defaults were others.
                recipe = found[scan.name]["recipe"]["settings"]
                scan.settings.update(tolerance=recipe["tolerance"], slice_width=recipe["slice_width"])
            finish(farm, scan)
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
