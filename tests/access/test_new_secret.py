"""Changing the secret by the manual's steps, on real processes with TLS and etcd."""

import asyncio
import contextlib
import json
import shutil
from pathlib import Path

import msgspec
import pytest

from slicefarm.coordinator.forwarding import STANDBY_PATH
from slicefarm.model.config import load_config
from slicefarm.model.credentials import Credentials, fingerprint
from slicefarm.model.errors import Problem
from slicefarm.net.calls import node_session
from slicefarm.net.rpc import RpcConnection
from tests.system.commands import slicefarm, succeeds
from tests.system.farm import Farm, scan_path
from tests.system.rolling import TIERS, beamline, restart
from tests.system.scans import random_scan

OLD, NEW = "o" * 32, "n" * 32


def restart_all_with(operator, **secrets):
    file, roles = operator.file.with_name("config.toml"), operator.file.with_name("new-roles")
    rest = {key: value for key, value in msgspec.toml.decode(file.read_text()).items() if "secret" not in key}
    file.write_bytes(msgspec.toml.encode(secrets | rest))
    succeeds("roles", "--config", file, "--out", roles)
    for name, node in operator.nodes.items():
        (node["argv"][node["argv"].index("--config") + 1],) = roles.rglob(f"{node['role']}.toml")
        restart(operator, name)


def links_to(farm, scan):
    """One at a store, and one for viewers."""
    to_a_slice = farm.ask("GET", f"{scan_path(scan.name)}/slices/0", allow_redirects=False).headers["Location"]
    return [to_a_slice, farm.ask("POST", f"{scan_path(scan.name)}/links").json()["zarr"] + "/.zattrs"]


async def link_for_a_false_standby(old_config, scan):
    """It has the old secret, and names the new one's key."""
    asked = (
        "GET",
        f"{scan_path(scan.name)}/slices/0".encode(),
        b"",
        (None, fingerprint(Credentials(NEW).links.text)),
        b"",
    )
    async with node_session(old_config) as session, asyncio.timeout(60):
        while True:
            async with contextlib.aclosing(
                RpcConnection(session, old_config.coordinators[0].url + STANDBY_PATH)
            ) as rpc:
                with contextlib.suppress(Problem):
                    return (await rpc.call("", asked, list, 10))[1]["Location"]


def test_a_standby_with_the_old_secret_gets_no_link_of_the_new_one(start_farm):
    (farm := start_farm(workers=1, stores=2, coordinators=1)).run(scan := random_scan())
    old_config = load_config(farm.file.with_name("config.toml"))
    argv = farm.nodes["coordinator-0"]["argv"]
    file = Path(argv[argv.index("--config") + 1])
    file.write_text(f'next_secret = "{NEW}"\n{file.read_text()}')
    farm.kill("coordinator-0")
    farm.restart("coordinator-0")
    *_, link, signature = asyncio.run(link_for_a_false_standby(old_config, scan)).split("/")
    assert signature == Credentials(old_config.secret).links.sign(link)


@pytest.mark.timeout(900)
@pytest.mark.parametrize("tier", TIERS)
@pytest.mark.long
def test_scans_go_on_while_the_secret_changes_and_nothing_of_the_old_one_works_afterwards(
    tier, start_cluster, tmp_path
):
    def holding(name, issuer=None):
        (file := tmp_path / name / "cluster.json").parent.mkdir()
        described = json.loads(slicefarm("describe", "--config", config_file).stdout)
        if issuer:
            described["token"] = slicefarm("token", "tests", "--cluster", issuer.file).stdout.strip()
        file.write_text(json.dumps(described | {"nodes": []}))
        return stack.enter_context(contextlib.closing(Farm(file)))

    def fetched_with_the_old_token():
        """The group's new token is asked for again, and one more is issued."""
        last = [each for each in operator.get("/v1/tokens/tests").json()["tokens"] if each["scope"] == "full"][1]
        asked = {"headers": first.http.headers, "json": {"label": last["label"]}}
        return [operator.ask("PUT", f"/v1/tokens/tests/{id}", **asked).json()["token"] for id in (last["id"], "own")]

    def answers(client, links):
        urls = [f"{url}{scan_path(long.name)}" for url in operator.endpoints]
        found = [operator.ask("GET", "", [url], headers=client.http.headers) for url in urls]
        found += [operator.ask("GET", "", [url], headers={"Authorization": None}) for url in links]
        frame = {"data": long.frames["darks"][0].tobytes(), "headers": client.http.headers}
        found += [operator.ask("PUT", f"{scan_path(long.name)}/darks/0", [url], **frame) for url in before.ingest]
        return {reply.status_code for reply in found}

    with contextlib.ExitStack() as stack:
        file = start_cluster(tls=True, workers=2, **tier)
        first, config_file = stack.enter_context(contextlib.closing(Farm(file))), file.with_name("config.toml")
        old, before = load_config(config_file).secret, holding("before", first)
        shutil.copy(config_file, old_file := tmp_path / "old.toml")
        before.run(early := random_scan())
        before.open(long := random_scan(rows=5))
        old_links = links_to(before, early) + links_to(first, early)

        with beamline(before) as sent:
            before.send(long, long.slots[:8])
            restart_all_with(first, secret=old, next_secret=NEW)
            after = holding("after", operator := holding("operator"))
        operator.file, operator.nodes, operator._restarted = file, first.nodes, first._restarted
        with beamline(after) as sent_later:
            fetched = fetched_with_the_old_token()
            restart_all_with(operator, secret=NEW, previous_secret=old)
            fetched += fetched_with_the_old_token()
            new_links = links_to(after, early) + links_to(operator, early)
            for holder in (before, first):
                url, headers = f"{scan_path(early.name)}/slices/0", holder.http.headers
                old_links += [operator.ask("GET", url, headers=headers, allow_redirects=False).headers["Location"]]
                chunk = (
                    operator.ask("POST", f"{scan_path(early.name)}/links", headers=headers).json()["zarr"] + "/0/0/0/0"
                )
                old_links += [chunk, operator.ask("GET", "", [chunk], allow_redirects=False).headers["Location"]]
            assert answers(before, old_links) == answers(first, []) == {200}
            restart_all_with(operator, secret=NEW)
            after.send(long, long.slots[8:])

        for scan in (early, long, *sent, *sent_later):
            after.check(scan)
        assert answers(after, new_links) == answers(operator, []) == {200}
        assert answers(before, old_links) == answers(first, []) == {401}
        for token in fetched:
            assert operator.ask("GET", "/v1/whoami", headers={"Authorization": f"Bearer {token}"}).status_code == 401
        assert "CERTIFICATE_VERIFY_FAILED" in slicefarm("ready", "--config", old_file, "--patience-s", 1).stderr


@pytest.mark.parametrize(
    ("secrets", "words"),
    [
        ({"secret": OLD, "next_secret": OLD}, "must differ"),
        ({"secret": OLD, "next_secret": "short"}, "openssl rand"),
        ({"previous_secret": OLD}, "Give either `secret`"),
        ({"secret": NEW, "previous_secret": OLD, "next_secret": "x" * 32}, "Finish one change"),
    ],
)
def test_a_slip_in_the_steps_is_refused_by_name(secrets, words, tmp_path, request):
    example = msgspec.toml.decode((request.config.rootpath / "deploy/cluster.toml").read_text())
    del example["secret"]
    (file := tmp_path / "cluster.toml").write_bytes(msgspec.toml.encode(secrets | example))
    with pytest.raises(Problem, match=words):
        load_config(file)
