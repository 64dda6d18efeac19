"""Who may found from which disks when they are of several histories, and whose marks count. No processes."""

import itertools

import msgspec
import pytest

from slicefarm.ledger.etcd import rules
from slicefarm.ledger.etcd.rules import Found, Outvoted, Wait
from slicefarm.ledger.lineage import VOUCHING, Lineage, Rank, contains
from slicefarm.ledger.protocol import UNNAMED, DiskReport, Invitation, Request, Status, Txn
from slicefarm.ledger.vetting import Vetter
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import LedgerNode, Node, StoreNode

BLANK = DiskReport()


def copy(token, writes, after=None, generation=1, voters="abc", **more):
    lineage = after.lineage.continued(token, 0, after.rank, after.voters) if after else Lineage(token)
    rank = Rank(after.rank.generation + 1 if after else generation, writes)
    return DiskReport(rank, keys=1, voters=list(voters), lineage=lineage, **more)


def vouching(token):
    return DiskReport(VOUCHING, lineage=Lineage(token))


def plan(*disks, names="abc"):
    return rules.plan_founding(list(names), dict(zip(names, disks, strict=False)), {})


BACKUP = copy("first", 5)
RIGHT, LAGGING = copy("right", 9, BACKUP), copy("right", 8, BACKUP)
OTHERS = {
    "trial": copy("trial-2", 99, copy("trial", 99, copy("trial-0", 99))),
    "fork": copy("fork-2", 99, copy("fork", 99, BACKUP)),
    "tail": copy("first", 6),
    "released": copy("~1f", 99, generation=7),
    "vouching": vouching("trial"),
}


@pytest.mark.parametrize("other", OTHERS.values(), ids=OTHERS)
@pytest.mark.parametrize("second", [LAGGING, vouching("right")], ids=["lagging", "rejoining"])
def test_two_right_disks_outvote_one_from_another_history_wherever_it_is(other, second):
    for disks in itertools.permutations([RIGHT, second, other]):
        assert plan(*disks) == Outvoted(["abc"[disks.index(other)]])


@pytest.mark.parametrize("other", OTHERS.values(), ids=OTHERS)
@pytest.mark.parametrize("third", [[], [BLANK], [DiskReport(damaged=True)], [copy("third", 1)]])
def test_one_disk_against_another_settles_nothing_even_if_a_loss_is_accepted(other, third):
    assert "different histories" in plan(msgspec.structs.replace(RIGHT, written_off=["c"]), other, *third).reason


def test_a_disk_from_before_the_fork_takes_no_side():
    assert isinstance(plan(RIGHT, OTHERS["fork"], BACKUP), Wait)


def test_of_five_it_takes_three_to_outvote():
    assert isinstance(plan(RIGHT, RIGHT, OTHERS["fork"], BACKUP, BACKUP, names="abcde"), Wait)
    assert plan(RIGHT, RIGHT, OTHERS["fork"], LAGGING, names="abcde") == Outvoted(["c"])


def test_of_two_voters_one_that_never_stopped_is_right_unless_the_other_has_gone_on_from_it():
    running = copy("right", 9, BACKUP, voters="ab", watched=True)
    assert plan(running, OTHERS["trial"]) == Outvoted(["b"])
    assert isinstance(plan(running, copy("later", 1, LAGGING)), Wait)
    assert plan(running, OTHERS["trial"], OTHERS["trial"]) == Outvoted(["a"])


def test_a_later_generation_counts_only_if_the_voters_before_it_followed_it():
    assert plan(BACKUP, BACKUP, RIGHT) == Outvoted(["c"])
    for change in ({"followed": ["right"]}, {"written_off": []}):
        assert plan(BACKUP, msgspec.structs.replace(BACKUP, **change), RIGHT).source == "c"


@pytest.mark.parametrize("followed", [["first"], ["cut short"], ["first", "cut short"]])
def test_following_one_cluster_is_no_vote_for_another(followed):
    assert plan(BACKUP, msgspec.structs.replace(BACKUP, followed=followed), RIGHT) == Outvoted(["c"])


def test_following_an_ancestor_is_no_vote_for_its_trial():
    assert plan(RIGHT, msgspec.structs.replace(BACKUP, followed=["right"]), copy("trial", 1, RIGHT)) == Outvoted(["c"])


def test_a_note_that_names_no_cluster_counts_for_neither_side():
    unnamed = msgspec.structs.replace(BACKUP, followed=[UNNAMED])
    assert "different histories" in plan(BACKUP, unnamed, RIGHT).reason
    assert plan(LAGGING, unnamed, RIGHT).source == "c"


def test_a_member_that_lost_its_vote_before_the_trial_does_not_bear_it_out():
    right = copy("right", 9, copy("first", 5, voters="abcde"), voters="ad")
    trial, early = copy("trial", 9, right, voters="ab"), msgspec.structs.replace(right, rank=Rank(2, 1))
    assert "different histories" in plan(trial, BACKUP, early, names="abcde").reason


def test_backups_do_not_outvote_the_newest_disk_before_the_member_with_the_operators_word_is_heard():
    def of_five(*disks):
        return plan(copy("right", 9, old, voters="abcde"), *disks, names="abcde")

    old = copy("first", 5, voters="abcde")
    backups = [msgspec.structs.replace(old, is_put_back=True)] * 3
    assert "Start e" in of_five(*backups).reason
    assert of_five(*backups, msgspec.structs.replace(old, written_off=[])).source == "a"
    assert of_five(old, old, old) == of_five(*backups, old) == Outvoted(["a"])


@pytest.mark.parametrize("voters", ["abc", "abcd"])
@pytest.mark.parametrize("bad", [BLANK, DiskReport(damaged=True)], ids=["blank", "damaged"])
def test_of_five_one_bad_disk_makes_nobody_wait_for_a_member_without_a_vote(voters, bad):
    sound = copy("first", 5, voters=voters)
    others = [sound] * (len(voters) - 2)
    assert plan(bad, sound, *others, names="abcde") == rules.Found("b", "b", list(voters))
    for second in (
        bad,
        *(msgspec.structs.replace(sound, **doubt) for doubt in ({"followed": ["next"]}, {"is_put_back": True})),
    ):
        assert "e, whose disk may be the newest" in plan(bad, second, *others, names="abcde").reason


@pytest.mark.parametrize(
    "third",
    [vouching("first"), DiskReport(obstacle="removed", unopenable=True), DiskReport(followed=["next"])],
    ids=["rejoining", "removed", "following"],
)
def test_of_five_a_disk_that_lacks_its_copy_by_no_fault_leaves_room_for_an_old_one(third):
    stale = copy("first", 5, voters="abc")
    assert "d and e, whose disk may be the newest" in plan(stale, stale, third, names="abcde").reason


def test_a_voter_may_be_silent_only_if_a_later_write_or_generation_would_show_on_two_other_disks():
    sound, old = (copy("first", writes, voters="abcde", majority=3) for writes in (5, 2))
    for bad in (old, BLANK):
        assert plan(bad, sound, sound, sound, names="abcde") == Found("b", "b", list("abcd"))
    unsure, following = (msgspec.structs.replace(sound, **doubt) for doubt in ({"majority": 2}, {"followed": ["next"]}))
    for disks in (
        [sound] * 3,
        [unsure] * 4,
        [sound, sound, sound, following],
        [sound, sound, sound, vouching("first")],
        [sound, sound, BLANK, BLANK],
        [msgspec.structs.replace(sound, is_put_back=True)] * 4,
    ):
        assert "e, whose disk may be the newest" in plan(*disks, names="abcde").reason


def test_an_old_disk_and_a_member_that_never_got_its_vote_back_do_not_outvote_the_right_disk():
    assert isinstance(plan(BACKUP, BACKUP, copy("right", 9, copy("first", 7, voters="ac"), voters="ac")), Wait)


def test_a_member_that_the_later_generation_names_as_a_voter_must_have_followed_it_too():
    assert plan(BACKUP, BACKUP, copy("trial", 9, copy("first", 7, voters="ac"))) == Outvoted(["c"])


@pytest.mark.parametrize("third", [[], [BLANK], [copy("first", 3)]], ids=["silent", "blank", "without a vote"])
def test_a_later_generation_that_the_only_other_voter_never_followed_needs_a_witness(third):
    before = copy("first", 5, voters="ab")
    later = copy("later", 9, before, voters="ab")
    assert "different histories" in plan(later, before, *third).reason
    assert plan(later, msgspec.structs.replace(before, followed=["later"]), *third).source == "a"
    for change in ({"watched": True}, {"written_off": []}):
        assert plan(msgspec.structs.replace(later, **change), before, *third).source == "a"


def test_an_old_disk_holds_nobody_up_if_another_bears_the_newest_out():
    for witness in (LAGGING, vouching("right"), msgspec.structs.replace(BACKUP, followed=["right"])):
        assert plan(RIGHT, BACKUP, witness).source == "a"
    two = copy("right", 9, BACKUP, voters="ab")
    assert plan(two, copy("right", 2, BACKUP, voters="ab")).source == "a"


@pytest.mark.parametrize(("own", "theirs"), [("~", "~1"), ("~1", "~"), ("~", "~")])
def test_a_count_alone_does_not_beat_most_members(own, theirs):
    ahead, other = copy(own, 9), copy(theirs, 5)
    assert plan(other, other, ahead) == Outvoted(["c"])
    assert "different histories" in plan(other, copy(theirs, 4), ahead).reason
    assert plan(other, copy(theirs, 9), ahead).source == "b"
    assert plan(other, BLANK, ahead).source == "c"
    assert rules.is_worth_keeping("a", other, ahead, serves=True)
    assert not rules.is_worth_keeping("a", copy("~1", 5), copy("~1", 9), serves=False)


def test_a_stale_copy_that_names_two_voters_does_not_win_while_the_third_is_silent():
    ahead, other = copy("~", 9, voters="ab"), copy("~1", 5)
    assert "Start c, which may settle it" in plan(ahead, other).reason
    assert plan(ahead, other, other) == Outvoted(["a"])
    assert plan(msgspec.structs.replace(ahead, written_off=["c"]), other).source == "a"
    assert isinstance(plan(ahead, copy("~1", 9, voters="ab")), Found)


def test_a_trial_that_was_never_used_is_passed_over():
    unused = DiskReport(Rank(1, 99), lineage=Lineage("trial"))
    assert plan(unused, BACKUP, BACKUP).source == "b"


def test_copies_of_a_release_without_tokens_are_compared_only_within_one_cluster():
    old, same, foreign, unnamed = copy("~1", 5), copy("~1", 6), copy("~2", 6), copy("~", 6)
    assert [contains(each, old) for each in (same, foreign, unnamed)] == [True, False, True]
    assert plan(old, old, foreign) == Outvoted(["c"])
    later = copy("~3", 1, generation=2)
    assert plan(later, later, old) == Outvoted(["c"])
    assert isinstance(plan(later, old, old), Wait)
    assert isinstance(plan(copy("upgraded", 1, later), old, old), Wait)


@pytest.mark.parametrize("other", OTHERS.values(), ids=OTHERS)
def test_a_new_cluster_neither_takes_in_nor_ignores_a_copy_that_it_lacks(other):
    invitation = Invitation(["b"], RIGHT.rank, RIGHT.lineage)
    assert not rules.sponsors("b", other, {"a": Status(seats=[object()], invitation=invitation)})
    assert rules.has_rival("new", invitation, {"b": Status(disk=other)})
    assert not rules.may_clear(other, invitation)


def test_members_that_are_added_blank_are_no_lost_disks_if_two_voters_have_copies():
    assert plan(RIGHT, LAGGING, BLANK, BLANK, BLANK, names="abcde") == Found("a", "a", list("abc"))
    assert isinstance(plan(RIGHT, BLANK, BLANK, BLANK, BLANK, names="abcde"), Wait)


class Foreign:
    def lineage(self):
        return Lineage("earlier").continued("ours", 0)

    async def stamps(self):
        return {}

    async def apply(self, request):
        return request


def judge(ledgers, stores, coordinator=None, on_one="", **more):
    """Nodes are given by their hosts. The coordinator is with the first store, unless it has its own."""

    def node(kind, name, host, port, **more):
        return kind(name=name, host=host, port=port, data_dir=f"/{name}", **more)

    config = ClusterConfig(
        secret="s" * 32,
        ledgers=[node(LedgerNode, f"ledger-{host}", host, 1, peer_port=2) for host in ledgers],
        coordinators=[node(Node, "coordinator", coordinator or stores[0], 3)],
        stores=[
            node(StoreNode, f"store-{host}", host, 4, machine="one" if host in on_one else None) for host in stores
        ],
    )
    return Vetter(config, Foreign(), **more)


async def outcomes(vetter, *callers, token="theirs", floor=1, **more):
    found = []
    for caller in callers:
        try:
            vetted = await vetter.apply(
                Request(caller=caller, admitted="ours", floor=floor, token=token, round=0, txn=Txn(), **more)
            )
            found.append("served" if vetted.floor == floor else "alarm")
        except Problem:
            found.append("refused")
    return found


async def test_the_nodes_of_one_machine_on_a_wrong_disk_are_one_witness():
    assert await outcomes(judge("abc", "abc"), "coordinator", "store-a", "store-b") == ["refused", "refused", "alarm"]


async def test_nodes_that_were_added_since_the_ledger_started_count_by_their_machines():
    vetter = judge("abc", "abc")
    assert await outcomes(vetter, "store-d1", "store-d2", machine="d") == ["refused"] * 2
    assert await outcomes(vetter, "store-e", machine="e") == ["alarm"]


async def test_a_stranger_that_got_its_disk_back_is_no_witness():
    vetter = judge("abc", "abc")
    await outcomes(vetter, "store-a")
    assert await outcomes(vetter, "store-a", token="ours") == ["served"]
    assert await outcomes(vetter, "store-b") == ["refused"]


async def test_one_machine_with_several_addresses_is_one_witness():
    vetter = judge("abc", "abc", coordinator="x", on_one="ab")
    assert await outcomes(vetter, "coordinator", "store-a", "store-b", "store-c") == [*["refused"] * 3, "alarm"]


async def test_a_new_generation_serves_no_node_until_all_have_shown_their_marks():
    vetter = judge("abc", "abc", clock=lambda: 0)
    assert await outcomes(vetter, "coordinator", "store-a", "store-b", "coordinator", floor=0) == ["refused"] * 4
    assert await outcomes(vetter, "store-c", "coordinator", floor=0) == ["served"] * 2


async def test_a_node_that_is_down_is_waited_for_only_briefly_even_if_all_others_share_a_machine():
    vetter = judge("abc", "abc", clock=itertools.count(step=1.5).__next__)
    assert await outcomes(vetter, "coordinator", "coordinator", floor=0) == ["refused", "served"]


async def test_a_member_that_joins_a_generation_which_serves_waits_for_nobody():
    vetter = judge("abc", "abc", clock=lambda: 0)
    assert (
        await outcomes(vetter, "coordinator", token="ours") + await outcomes(vetter, "store-a", floor=0)
        == ["served"] * 2
    )


def test_the_wait_for_a_silent_member_names_the_command_only_if_that_would_help():
    sound = copy("first", 5)
    assert "run `slicefarm serve-without c " in plan(sound, sound).reason
    assert "serve-without" not in plan(sound, msgspec.structs.replace(sound, is_put_back=True)).reason
