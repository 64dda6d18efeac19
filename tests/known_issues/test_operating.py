"""What an operator meets after an upgrade, a loss or a leaked link."""

from slicefarm.engine.probe import PREVIOUS
from tests.coordinator.test_new_engine import WIDE, after_an_upgrade
from tests.known_issues.expecting import open_bug, the_bug
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_manifests import settled
from tests.system.test_retention import blobs_on
from tests.waiting import eventually


@open_bug
def test_an_upgrade_fails_no_scan_that_is_half_published():
    _, scan = after_an_upgrade(PREVIOUS, **WIDE)
    assert len(scan.publications) == 1
    with the_bug():
        assert scan.state != "failed"


@open_bug
def test_a_scan_that_has_lost_its_manifest_advises_no_rerun_that_is_refused(start_farm):
    farm = start_farm(workers=1)
    farm.run(scan := random_scan())
    settled(farm)
    farm.kill("coordinator-0")
    for copy in blobs_on(farm):
        if copy.name.startswith(("manifest.", "projections.1.")):
            copy.unlink()
    farm.restart("coordinator-0")
    eventually(lambda: (farm.status(scan)["lost"] or {}).get("frames"), patience_s=60)
    advice = " ".join(farm.status(scan)["warnings"])
    reply = farm.http.put(f"{farm.endpoints[0]}{scan_path(scan.name)}/reruns/again", json={"incomplete": True})
    with the_bug():
        assert reply.ok or "incomplete re-run" not in advice, reply.text
