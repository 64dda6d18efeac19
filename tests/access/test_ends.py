"""What has been deleted or revoked opens nothing, whoever has missed that or forgotten it."""

import shutil
from pathlib import Path

import requests

from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE, MARK_FILE
from tests.system.farm import problem_code, scan_path
from tests.system.scans import random_scan
from tests.system.test_loss import settled


def link_of(farm, scan, **options):
    return farm.ask("GET", f"{scan_path(scan.name)}/slices/0", allow_redirects=False, **options).headers["Location"]


def test_a_link_to_a_deleted_scans_slice_no_longer_works(start_farm):
    settled(farm := start_farm(stores=2), scan := random_scan())
    assert requests.get(link := link_of(farm, scan)).ok
    for store in ("store-0", "store-1"):
        farm.kill(store)
    assert farm.http.delete(farm.endpoints[0] + scan_path(scan.name)).status_code == 503  # Only the ledger has it.
    farm.kill("coordinator-0")  # It has had no time to tell the stores.
    for store in ("store-0", "store-1"):
        farm.restart(store)
    assert problem_code(farm.ask("GET", "", [link]), 410) == "deleted"


def test_a_revoked_token_and_its_links_stay_dead_when_its_id_is_used_again_after_a_loss(start_farm, tmp_path):
    settled(farm := start_farm(workers=1, stores=2), scan := random_scan("g01/kept"))
    ledger, path = Path(farm.nodes["ledger-0"]["data_dir"]), "/v1/tokens/g01/beamline"
    farm.kill("ledger-0")
    shutil.copytree(ledger, backup := tmp_path / "backup")
    farm.restart("ledger-0")
    revoked = {"Authorization": f"Bearer {farm.ask('PUT', path).json()['token']}"}
    link = link_of(farm, scan, headers=revoked)
    assert farm.ask("DELETE", path).ok
    for name in farm.nodes:
        farm.kill(name)
    for mark in farm.file.parent.rglob(MARK_FILE):
        mark.unlink()
    shutil.rmtree(ledger)
    (backup.rename(ledger) / ACCEPT_LOSS_FILE).touch()
    for name in farm.nodes:
        farm.restart(name)
    fresh = {"Authorization": f"Bearer {farm.ask('PUT', path).json()['token']}"}

    frame, pixels = f"{scan_path(scan.name)}/darks/0", scan.frames["darks"][0].tobytes()
    for token, status in ((fresh, 200), (revoked, 401)):
        assert farm.ask("GET", "/v1/scans/g01", headers=token).status_code == status
        assert farm.ask("PUT", frame, farm.ingest, headers=token, data=pixels).status_code == status
    problem_code(farm.ask("GET", "", [link]), 401)
    assert farm.ask("GET", "", [link_of(farm, scan, headers=fresh)]).ok
