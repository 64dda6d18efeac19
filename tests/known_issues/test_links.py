"""What an operator meets after a link has leaked."""

from tests.known_issues.expecting import open_bug, the_bug
from tests.system.farm import scan_path
from tests.system.scans import random_scan


@open_bug
def test_the_link_in_a_redirect_for_the_operator_can_be_revoked_without_its_url(start_farm):
    (farm := start_farm(workers=1)).run(scan := random_scan())
    link = farm.ask("GET", f"{scan_path(scan.name)}/slices/0", allow_redirects=False).headers["Location"]
    for each in farm.get("/v1/tokens").json()["tokens"]:
        assert farm.ask("DELETE", f"/v1/tokens/{each['group']}/{each['id']}").ok
    with the_bug():
        assert farm.ask("GET", "", [link]).status_code == 401
