"""What a facility's probes and Prometheus get."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

from slicefarm.model.config import load_config
from tests.waiting import eventually

RULES = Path(__file__).parents[2] / "deploy/alerts.yml"


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")
def test_the_alerts_fire_when_they_should():
    ran = subprocess.run(
        ["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], capture_output=True
    )
    assert ran.returncode == 0, ran.stdout + ran.stderr


def test_the_alerts_name_only_metrics_that_nodes_serve(farm):
    served = "".join(farm.http.get(f"{url}/metrics", timeout=30).text for url in _urls(farm, "coordinators", "stores"))
    named = set(re.findall(r"slicefarm_\w+", RULES.read_text()))
    assert named and named <= set(re.findall(r"# TYPE (\w+)", served))


def test_a_ledger_member_is_healthy_while_it_serves(start_farm):
    farm = start_farm(coordinators=3, workers=1)

    def statuses(urls):
        return {
            farm.http.get(f"{url}/healthz", headers={"Authorization": None}, timeout=30).status_code for url in urls
        }

    eventually(lambda: statuses(_urls(farm, "ledgers", "coordinators", "stores")) == {200})
    farm.kill("ledger-1")
    farm.kill("ledger-2")
    eventually(lambda: statuses(_urls(farm, "ledgers")[:1]) == {503})


def _urls(farm, *roles):
    config = load_config(farm.file.with_name("config.toml"))
    return [node.url for role in roles for node in getattr(config, role)]
