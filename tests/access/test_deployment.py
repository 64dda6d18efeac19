import re
import shutil
import subprocess
import sys

import pytest

from checker.lab.system import PRIVATE, why_unprivileged
from slicefarm.local.ports import Ports
from tests.access.rehearsal import DEPLOY
from tests.system.commands import refusal, slicefarm


@pytest.mark.long
def test_the_guide_gives_a_cluster_that_loses_no_scan_to_a_rolling_restart(tmp_path):
    if reason := why_unprivileged():
        pytest.skip(reason)
    subprocess.run([*PRIVATE, sys.executable, "-m", "tests.access.rehearsal", tmp_path], cwd=DEPLOY.parent, check=True)


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="There is no `systemd-analyze` on PATH")
def test_systemd_finds_no_fault_with_the_unit(tmp_path):
    unit = (DEPLOY / "slicefarm-ROLE@.service").read_text()
    file = tmp_path / "slicefarm-store@store-a.service"
    file.write_text(unit.replace("/opt/slicefarm/bin/slicefarm", shutil.which("slicefarm")))
    verdict = subprocess.run(["systemd-analyze", "verify", file], capture_output=True, text=True)
    assert (verdict.returncode, "slicefarm" in verdict.stderr) == (0, False), verdict.stderr


def test_the_units_keep_each_role_out_of_the_others_accounts():
    (user,) = re.findall(r"(?m)^User=(.*)", (DEPLOY / "slicefarm-ROLE@.service").read_text())
    assert len({user.replace("%j", role) for role in ("ledger", "coordinator", "store", "worker")}) == 4
    assert f"--user-group {user.replace('%j', '$role')}" in (DEPLOY.parent / "docs/deployment.md").read_text()


def test_a_child_that_is_killed_for_memory_does_not_make_systemd_stop_its_node():
    assert "OOMPolicy=continue" in (DEPLOY / "slicefarm-ROLE@.service").read_text().splitlines()


def test_the_example_is_refused_until_it_has_a_secret():
    assert "openssl rand" in refusal("check", "--config", DEPLOY / "cluster.toml")


def test_check_names_what_this_machine_lacks(farm, tmp_path):
    text = farm.file.with_name("config.toml").read_text().replace(str(farm.file.parent / "store-1"), str(farm.file))
    (file := tmp_path / "c.toml").write_text(f'archive_dir = "{tmp_path}/unmounted"\n{text}')
    file.chmod(0o644)
    result = slicefarm("check", "--config", file)
    assert result.returncode == 1
    for words in ("can read the secret", "The data_dir of store-1 cannot be used", "Is it mounted?"):
        assert words in result.stderr
    assert slicefarm("check", "--config", file.rename(tmp_path / "coordinator.toml")).returncode == 0


def test_ready_names_a_silent_store_even_while_the_ledger_is_down(farm, tmp_path):
    with Ports() as ports:
        text = farm.file.with_name("config.toml").read_text()
        text = re.sub(r"\bport = \d+", lambda _: f"port = {ports.claim_any()}", text)
        (file := tmp_path / "c.toml").write_text(text)
        line = refusal("ready", "--config", file, "--patience-s", "0")
    assert "waits for ledger-0" in line
    assert "no answer from store-0, store-1" in line
