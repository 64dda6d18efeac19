"""A member with another configuration counts as one member down, and one that cannot do its job is no spare."""

import asyncio
import contextlib
import http.server
import threading

import msgspec
import psutil
import pytest

from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.launcher import Launcher
from slicefarm.ledger.etcd.layout import Contents
from slicefarm.ledger.lineage import VOUCHING
from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE, Seat, Status
from slicefarm.ledger.reserve import Reserve
from slicefarm.ledger.spares import fit_members
from slicefarm.local.ports import Ports
from slicefarm.net.server import message_response
from tests.ledger.rig import ALL, TIMEOUT_S, everything, running_rig, write_records


@pytest.mark.parametrize("restarted", [(0,), ALL], ids=["while the others serve", "at a start of all"])
async def test_a_member_on_another_peer_port_says_so_and_the_others_serve(etcd, restarted):
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "before", 3)
        etcd.kill(*restarted)
        with Ports() as ports:
            first, *others = etcd.config.ledgers
            etcd.misconfigure(0, [msgspec.structs.replace(first, peer_port=ports.claim_any()), *others])
            etcd.start(*restarted)
            await etcd.says(0, "configuration lists no ledger at")
            assert records | await write_records(ledger, "after", 3) == await everything(ledger)
    assert not any("Traceback" in etcd.log(member) for member in ALL)


@contextlib.contextmanager
def earlier_member(port):
    """It has a blank disk. An asyncio server would leak a connection that comes just as it closes."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            body = message_response({"disk": {}, "etcd_version": [3, 4, 17]}).body
            self.send_response(200 if self.path.partition("?")[0] == "/status" else 404)
            self.send_header("Content-Length", len(body))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

    with http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


async def test_no_cluster_is_founded_with_a_member_of_an_earlier_release(tmp_path):
    with running_rig(tmp_path, 3, start=False) as rig:
        with earlier_member(rig.config.ledgers[0].port):
            rig.start(1, 2)
            await rig.says(1, "ledger-0 runs slicefarm 0.8.0 or earlier")
            assert not (await rig.status(1)).cluster
        rig.start(0)
        await rig.serving()


async def test_one_of_five_that_still_lists_three_founds_nothing(tmp_path):
    with running_rig(tmp_path, 5, start=False) as rig:
        rig.misconfigure(0, rig.config.ledgers[:3])
        rig.start(*rig.members[1:])
        await rig.until(1, lambda status: status.disk)
        await rig.until(2, lambda status: status.disk)
        rig.start(0)
        await rig.serving(1, 2, 3, 4)
        async with rig.caller() as ledger:
            assert await write_records(ledger, "k", 3) == await everything(ledger)
        assert "Founding" not in rig.log(0)


async def test_a_member_that_takes_itself_for_the_only_ledger_is_passed_over(etcd):
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "k", 3)
    etcd.kill(0)
    etcd.misconfigure(0, etcd.config.ledgers[:1])
    etcd.start(0)
    await etcd.serving(0)
    async with etcd.caller("without a mark") as ledger:
        assert await everything(ledger) == records


async def test_a_member_whose_etcd_is_stopped_no_longer_counts_and_then_counts_again(etcd):
    async def fit_become(*members):
        async with asyncio.timeout(TIMEOUT_S):
            while fit_members({each: await etcd.status(each) for each in ALL}, True) != list(members):
                await asyncio.sleep(0.05)

    await fit_become(*ALL)
    etcd.children(2)[0].suspend()
    await etcd.until(2, lambda status: not status.commits)
    await fit_become(0, 1)
    await fit_become(*ALL)


def fit(names, cut=(), stuck=""):
    def status(name):
        reaches = [ord(other) for other in names if name + other not in cut]
        seats = [Seat(ord(name), "", votes=True)]
        return Status(serving=True, commits=name not in stuck, reaches=reaches, seat_id=ord(name), seats=seats)

    return "".join(fit_members({name: status(name) for name in names}, True))


def test_only_members_that_commit_and_all_reach_each_other_count():
    assert fit("abc") == "abc"
    assert fit("abc", stuck="b") == "ac"
    assert fit("abc", cut=["bc"]) == fit("abc", cut=["cb"]) == "ab"
    assert fit("abcde", cut=["ab", "ac", "ad"]) == "bcde"
    assert fit("a", stuck="a") == "a"


def test_members_whose_certificates_have_all_expired_do_not_count():
    assert fit_members({"a": Status(serving=True, commits=True, expired=True)}, False) == []


async def test_a_member_that_cannot_start_etcd_leaves_the_founding_to_another(etcd):
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "k", 3)
        etcd.kill(*ALL)
        etcd.wrap_etcd(0, 'case "$*" in *--initial-cluster=*) exit 1;; *) exec $ETCD "$@";; esac')
        for member in (1, 2):  # They pose as newer, so the first is the first choice.
            etcd.wrap_etcd(member, '[ "$1" = --version ] && echo etcd Version: 3.5.30 || exec $ETCD "$@"')
        etcd.start(*ALL)
        assert await everything(ledger) == records
    assert "Founding an etcd cluster from this disk: 3 keys" in etcd.log(0)


async def test_a_member_erases_no_files_of_others(tmp_path):
    with running_rig(tmp_path, 3, start=False) as rig:
        (theirs := rig.data_dir(0) / "etcd" / "member" / "db").parent.mkdir(parents=True)
        theirs.write_text("the facility's")
        rig.start(0)
        await rig.says(0, "is not slicefarm's")
        assert rig.processes.pop(0).wait() == 1 and theirs.exists()

    (theirs := tmp_path / "reserve" / "notes").parent.mkdir()
    theirs.write_text("the facility's")
    Reserve(tmp_path).make_room(1 << 62)
    assert theirs.exists()


async def test_a_member_never_reports_its_disk_without_the_operators_word(tmp_path):
    with running_rig(tmp_path, 3, start=False) as rig:
        rig.data_dir(0).mkdir()
        (rig.data_dir(0) / ACCEPT_LOSS_FILE).touch()
        launcher = Launcher(rig.config, rig.config.ledgers[0])
        await launcher._survey_disk()
        assert (await launcher.status()).disk.written_off == []


@pytest.mark.skipif(
    all(each.address != "::1" for each in psutil.net_if_addrs()["lo"]), reason="This machine has no IPv6."
)
async def test_members_serve_on_ipv6_addresses(tmp_path):
    with running_rig(tmp_path, 3, host="::1") as rig:
        await rig.serving()
        async with rig.caller() as ledger:
            records = await write_records(ledger, "k", 1)
            assert await everything(ledger) == records


async def test_a_member_that_dies_as_it_clears_its_files_to_rejoin_is_no_blank_disk(tmp_path, monkeypatch):
    async def clear_and_die(disk, clear=Disk.clear_etcd_dir):
        await clear(disk)
        raise InterruptedError

    monkeypatch.setattr(Disk, "clear_etcd_dir", clear_and_die)
    with running_rig(tmp_path, 3, start=False) as rig:
        await Disk(rig.data_dir(0)).note_voting("cluster")
        with pytest.raises(InterruptedError):
            await Launcher(rig.config, rig.config.ledgers[0])._start_afresh(Contents(VOUCHING))
        await (restarted := Launcher(rig.config, rig.config.ledgers[0]))._survey_disk()
        assert (await restarted.status()).disk.rank == VOUCHING
