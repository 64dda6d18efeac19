"""Upgrading by the manual's steps to a release with another format and another engine, while a beamline works."""

import contextlib
import os
import pickle
import subprocess
import sys
import tempfile

import pytest

from checker.lab.next_release import ENGINE, NAME, write_next_release
from slicefarm.ledger.client import open_ledger
from slicefarm.model.config import load_config
from slicefarm.model.nodes import Node
from slicefarm.model.records import FORMAT, FORMAT_KEY
from slicefarm.model.versions import KNOWN
from slicefarm.net.event_loop import run_loop
from tests.system.commands import succeeds
from tests.system.farm import Farm, scan_path
from tests.system.rolling import TIERS, beamline, releases, restart
from tests.upgrade.test_rolling import stamps
from tests.waiting import eventually

REFERENCES = (
    "import pickle, sys; pickle.dump([it.reference for it in pickle.load(sys.stdin.buffer)], sys.stdout.buffer)"
)
LEDGERS_FORMAT = (
    "import pathlib, sys, tests.upgrade.test_under_load as it; print(it.format_of(pathlib.Path(sys.argv[1])))"
)


def roll(farm, release):
    workers = [name for name, node in farm.nodes.items() if node["role"] == "worker"]
    for name in [*(name for name in farm.nodes if name not in workers), *workers]:
        restart(farm, name, PYTHONPATH=release)


def format_of(config_file):
    async def read():
        with tempfile.TemporaryDirectory() as folder:
            async with open_ledger(load_config(config_file), Node(name="test", port=1, data_dir=folder)) as ledger:
                return (await ledger.transact(read=[FORMAT_KEY])).values[FORMAT_KEY][0]

    return run_loop(read())


@pytest.mark.timeout(900)
@pytest.mark.parametrize("tier", TIERS)
@pytest.mark.long
def test_scans_and_series_go_on_while_the_cluster_goes_forward_back_and_forward_and_is_finalised(
    tier, start_cluster, tmp_path, request
):
    def in_next_release(*arguments, **options):
        options |= {"env": os.environ | {"PYTHONPATH": release}, "cwd": request.config.rootpath}
        return subprocess.check_output([sys.executable, "-c", *arguments], **options)

    def has_next_engine(scan):
        return farm.get(f"{scan_path(scan.name)}/recipe").json()["engine"].startswith(ENGINE)

    def wait_for_a_new_scan():
        for _ in range(2):
            count = len(sent)
            eventually(lambda: len(sent) > count, patience_s=120)  # noqa: B023

    release = str(write_next_release(tmp_path / "next", other_bytes=True))
    with contextlib.closing(Farm(start_cluster(workers=3, **tier))) as farm:
        config_file = farm.file.with_name("config.toml")
        with beamline(farm) as sent:
            for path in (release, "", release):
                roll(farm, path)
                wait_for_a_new_scan()
                assert {each == NAME for each in releases(farm).values()} == {bool(path)}
                assert not any(map(has_next_engine, sent[:]))
                assert stamps(farm) == {KNOWN.newest} and format_of(config_file) == FORMAT
            succeeds("finalize", "--cluster", farm.file)
            wait_for_a_new_scan()
        eventually(lambda: stamps(farm) == {KNOWN.newest + 1})
        assert int(in_next_release(LEDGERS_FORMAT, config_file)) == FORMAT + 1

        assert has_next_engine(sent[-1])
        newer = list(filter(has_next_engine, sent))
        references = pickle.loads(in_next_release(REFERENCES, input=pickle.dumps(newer)))
        for scan, reference in zip(newer, references, strict=True):
            assert scan.reference.tobytes() != reference.tobytes()
            scan.reference = reference
        for scan in sent:
            farm.check(scan)
