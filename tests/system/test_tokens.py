"""Nothing answers without a token."""

from urllib.parse import urlsplit

import psutil
import pytest
import requests

from slicefarm.model.config import load_config
from tests.system.farm import problem_code, scan_path
from tests.system.scans import random_scan


def listening_addresses(farm):
    leaders = [psutil.Process(node["pid"]) for node in farm.nodes.values()]
    processes = leaders + [child for leader in leaders for child in leader.children(recursive=True)]
    return {end.laddr for process in processes for end in process.net_connections() if end.status == "LISTEN"}


@pytest.mark.parametrize("coordinators", [1, 2], ids=["sqlite", "etcd"])
def test_every_port_is_on_loopback_and_refuses_requests_without_a_token(start_farm, coordinators):
    farm, scan = start_farm(coordinators=coordinators, placement="nodes", link_mb_s=100), random_scan()
    farm.run(scan)
    config = load_config(farm.file.with_name("config.toml"))
    peer_ports = {member.peer_port for member in config.ledgers} - {None}
    addresses = listening_addresses(farm)
    assert {address.ip for address in addresses} == {"127.0.0.1"}
    assert {address.port for address in addresses} == {urlsplit(url).port for url in config.relays} | peer_ports

    path = scan_path(scan.name)
    attempts = [("GET", "/v1/cluster"), ("GET", f"{path}/slices/0"), ("PUT", f"{path}/darks/0"), ("DELETE", path)]
    attempts += [("POST", "/txn"), ("GET", "/metrics")]
    for url in [*config.relays, *config.relays.values()]:
        for method, target in attempts:
            for token in (None, "Bearer ", "Bearer wrong"):
                reply = farm.http.request(method, url + target, headers={"Authorization": token}, timeout=20)
                assert problem_code(reply, 401) == "unauthorized"
    for port in peer_ports:
        with pytest.raises(requests.ConnectionError):
            farm.http.get(f"http://127.0.0.1:{port}/members", headers={"Authorization": None}, timeout=20)
    farm.check(scan)


def test_the_operators_token_does_not_open_the_ledger(farm):
    ledger = load_config(farm.file.with_name("config.toml")).ledgers[0]
    problem_code(farm.ask("POST", "/txn", [ledger.url]), 401)


def test_a_redirect_works_without_the_header_and_only_as_it_was_given(farm):
    scan = random_scan()
    farm.run(scan)
    path = f"{scan_path(scan.name)}/slices/0"
    link = farm.ask("GET", path, allow_redirects=False).headers["Location"]
    assert farm.http.get(link, headers={"Authorization": None}).content == farm.get(path).content
    problem_code(farm.http.get(link[:-1], headers={"Authorization": None}), 401)
