"""The launcher's decisions, and the packing of requests, without processes."""

import itertools

import pytest
from msgspec.structs import replace

from slicefarm.ledger.etcd import rules
from slicefarm.ledger.etcd.bundles import pack
from slicefarm.ledger.etcd.rules import Found, Wait
from slicefarm.ledger.lineage import Lineage, Rank
from slicefarm.ledger.protocol import (
    ACCEPT_LOSS_FILE,
    MAX_BYTES,
    DiskReport,
    Invitation,
    Request,
    Seat,
    Status,
    Txn,
)

NAMES = ["a", "b", "c"]
OWNERS = {f"url-{name}": name for name in NAMES}
SEATS = [Seat(number, f"url-{name}", votes=True) for number, name in enumerate(NAMES)]
BLANK, DAMAGED, VOUCHING = DiskReport(), DiskReport(damaged=True), DiskReport(rules.VOUCHING)
FULL = DiskReport(obstacle="No space left on device")


def holding(generation, writes):
    lineage = Lineage() if generation == 1 else Lineage().continued("second", 0, Rank(1, 999))
    return DiskReport(Rank(generation, writes), keys=1, lineage=lineage)


def found(founder, invited="abc"):
    return Found(founder, founder, list(invited))


def plan(*disks):
    return rules.plan_founding(NAMES, dict(zip(NAMES, disks, strict=False)), {})


@pytest.mark.parametrize("third", [BLANK, DAMAGED, VOUCHING, holding(2, 3), holding(1, 999)])
def test_the_newest_disk_founds_wherever_it_is(third):
    newest = holding(2, 9)
    for disks in itertools.permutations([newest, holding(2, 8), third]):
        assert plan(*disks) == found(NAMES[disks.index(newest)])


def test_everyone_breaks_a_tie_the_same_way():
    for order in itertools.permutations(NAMES):
        assert rules.plan_founding(NAMES, dict.fromkeys(order, BLANK), {}) == found("a")


@pytest.mark.parametrize(
    "disks",
    [
        [BLANK, BLANK],
        [holding(1, 5), holding(1, 5)],
        [holding(1, 5), BLANK, BLANK],
        [holding(1, 5), DAMAGED, BLANK],
        [DAMAGED, BLANK, BLANK],
        [VOUCHING, BLANK, BLANK],
        [DiskReport(Rank(1, 5), keys=1, written_off=["b", "c"])],
    ],
)
def test_without_proof_nobody_founds(disks):
    assert isinstance(plan(*disks), Wait)


@pytest.mark.parametrize("others", [[FULL, FULL], [FULL, BLANK], [DAMAGED, FULL], [FULL], [BLANK], [holding(1, 5)]])
def test_a_loss_is_neither_advised_nor_accepted_while_a_disk_is_unread(others):
    for written_off in (None, []):
        verdict = plan(DiskReport(Rank(1, 5), keys=1, written_off=written_off), *others)
        assert isinstance(verdict, Wait)
        assert ACCEPT_LOSS_FILE not in verdict.reason


def test_only_a_silent_disk_can_be_written_off_and_only_by_name():
    stale = DiskReport(Rank(1, 5), keys=1, written_off=["b", "c"])
    assert plan(stale, holding(1, 6)) == found("b", "ab")
    assert isinstance(plan(stale, FULL), Wait)


def test_full_disks_are_not_taken_for_a_first_start():
    assert isinstance(plan(FULL, FULL, BLANK), Wait)


def test_a_disk_cleared_for_a_rejoin_does_not_count_as_lost():
    assert plan(VOUCHING, BLANK, holding(1, 5)) == found("c")


def test_a_first_start_that_was_cut_short_goes_on():
    assert plan(BLANK, DiskReport(Rank(1, 1)), BLANK) == found("b")


def of(voters, writes, **more):
    return DiskReport(Rank(1, writes), keys=1, voters=list(voters), lineage=Lineage("~1"), **more)


def test_a_member_that_had_no_vote_is_neither_waited_for_nor_invited():
    assert plan(of("ab", 9), of("abc", 2)) == found("a", "ab")
    assert plan(of("ab", 9), of("ab", 9), of("abc", 2)) == found("a", "ab")


@pytest.mark.parametrize("second", [BLANK, DAMAGED, FULL, VOUCHING])
def test_one_copy_of_two_is_enough_only_if_it_is_known_not_to_be_old(second):
    assert plan(of("ab", 9, watched=True), second) == found("a", "ab")
    assert isinstance(plan(of("ab", 9), second), Wait)
    assert isinstance(plan(of("abc", 9, watched=True), second), Wait)


def test_files_that_etcd_cannot_open_since_their_member_was_removed_are_no_second_bad_disk():
    removed = DiskReport(obstacle="etcd exited with status 2.", unopenable=True)
    assert plan(of("ab", 9), BLANK, removed) == found("a", "ab")
    assert isinstance(plan(of("abc", 9), BLANK, removed), Wait)
    assert isinstance(plan(of("ab", 9), BLANK, FULL), Wait)


def test_a_member_without_a_vote_stands_in_for_a_voter_whose_disk_is_full():
    assert plan(of("ab", 9, watched=True), FULL, of("abc", 2)) == found("a", "abc")


def test_an_old_copy_cannot_hide_a_member_that_got_its_vote_back():
    assert isinstance(plan(of("ab", 5), of("abc", 6)), Wait)


def test_a_voter_is_waited_for_even_by_one_that_holds_every_write():
    assert isinstance(plan(of("ac", 9, watched=True), of("abc", 2)), Wait)


@pytest.mark.parametrize(("names", "voters"), [("abc", "ab"), ("abcde", "ab"), ("abcde", "abc"), ("abcde", "abcd")])
def test_a_restore_waits_for_members_that_had_no_vote_in_the_backup_unless_they_are_written_off(names, voters):
    def restore(**others):
        return rules.plan_founding(list(names), dict.fromkeys(names[:-1], backup) | others, {})

    backup, last = of(voters, 9, is_put_back=True), names[-1]
    for written_off in (None, []):
        verdict = restore(a=of(voters, 9, is_put_back=True, written_off=written_off))
        assert isinstance(verdict, Wait) and f"Waiting for {last}," in verdict.reason
    assert restore(**{last: of(voters, 9, is_put_back=True, written_off=[])}) == found("a", voters)
    assert restore(**{last: BLANK}) == found("a", voters)
    assert restore(a=of(voters, 9, is_put_back=True, written_off=[last])) == found("a", names[:-1])


@pytest.mark.parametrize("voters", ["ab", "abc"])
def test_a_restore_waits_for_an_unread_disk_that_may_have_the_operators_word(voters):
    backup = of(voters, 9, is_put_back=True)
    assert isinstance(verdict := plan(backup, backup, FULL), Wait) and "c: No space" in verdict.reason
    assert isinstance(plan(backup, of(voters, 9, is_put_back=True, written_off=[]), FULL), Found)
    assert isinstance(plan(backup, backup, DiskReport(obstacle="removed", unopenable=True)), Found)


@pytest.mark.parametrize("second", [BLANK, DAMAGED, FULL, VOUCHING, of("ab", 9), of("ab", 5, is_put_back=True)])
@pytest.mark.parametrize("looks_copied", [False, True])
def test_a_voter_that_has_kept_running_waits_for_no_member_without_a_vote(second, looks_copied):
    assert plan(of("ab", 9, watched=True, is_put_back=looks_copied), second) == found("a", "ab")


def test_one_voter_that_was_put_back_makes_nobody_wait_for_a_member_without_a_vote():
    assert plan(of("ab", 9), of("ab", 5, is_put_back=True)) == found("a", "ab")
    disks = {"a": of("abc", 9), "b": of("abc", 9), "c": of("abc", 5, is_put_back=True), "d": BLANK}
    assert rules.plan_founding(list("abcde"), disks, {}) == found("a")


def test_two_of_five_found_nothing():
    assert isinstance(rules.plan_founding(list("abcde"), {"a": of("ab", 9), "b": of("ab", 9)}, {}), Wait)


def test_the_oldest_etcd_founds_from_the_newest_copy():
    disks, releases = {"a": of("abc", 9), "b": of("abc", 8), "c": BLANK}, {"a": (3, 5), "b": (3, 5), "c": (3, 4)}
    assert rules.plan_founding(NAMES, disks, releases) == Found("c", "a", NAMES)


def test_removals_together_never_leave_one_voter():
    assert rules.may_remove(0, SEATS, set())
    assert not rules.may_remove(0, SEATS, {1})
    assert rules.may_remove(9, [*SEATS[:2], Seat(9, "url-c", votes=False)], set())


def test_nobody_clears_a_disk_for_a_new_cluster_that_starts_from_an_older_copy():
    peers = {"a": Status(cluster="new", seats=SEATS[:1], invitation=(invitation := Invitation(["b"], Rank(1, 5))))}
    assert rules.sponsors("b", holding(1, 5), peers) == ["a"]
    assert not any(rules.sponsors(*each, peers) for each in [("b", holding(1, 6)), ("b", None), ("c", BLANK)])
    assert rules.has_rival("new", invitation, {"b": Status(disk=holding(1, 6))})


def test_an_absence_counts_only_while_it_is_unbroken():
    here, restarted = Status(seat_id=1), Status()
    assert rules.away_s({1: 59, 2: 59}, 1, SEATS, OWNERS, "a", {"b": here, "c": restarted}) == {2: 60}
    assert rules.away_s({1: 59}, 1, SEATS, OWNERS, "a", {"b": here}) == {2: 0}


@pytest.mark.parametrize("names", ["abc", "abcde"])
def test_whatever_links_are_cut_only_a_member_that_is_beyond_a_majority_s_reach_counts_as_away(names):
    seats, owners = [Seat(ord(name), name, votes=True) for name in names], {name: name for name in names}
    pairs = list(map(set, itertools.combinations(names, 2)))
    for whole in itertools.product([False, True], repeat=len(pairs)):
        links = list(itertools.compress(pairs, whole))
        hears = {one: {other: ord(other) for other in names if {one, other} in links} for one in names}
        peers = {name: Status(seat_id=ord(name), hears=hears[name]) for name in hears["a"]}
        away = set(map(chr, rules.away_s({}, 1, seats, owners, "a", peers)))
        near = {"a", *peers}
        beyond = {name for name in names if name not in near and near.isdisjoint(hears[name])}
        assert away == (beyond if 2 * len(near) > len(names) else set())


def test_a_quorum_is_gone_only_when_enough_voters_say_that_they_left():
    left, stays = Status(), Status(seat_id=2)
    assert not rules.quorum_is_gone(SEATS, OWNERS, {})
    assert not rules.quorum_is_gone(SEATS, OWNERS, {"b": left, "c": stays})
    assert rules.quorum_is_gone(SEATS, OWNERS, {"b": left, "c": Status(seat_id=7)})
    assert rules.quorum_is_gone(SEATS[:2], OWNERS, {"b": left})
    assert not rules.quorum_is_gone([SEATS[0], Seat(1, "url-b", votes=False)], OWNERS, {"b": left})


def test_a_new_cluster_serves_only_with_two_voters_and_no_possible_rival():
    following = Status(cluster="new")
    assert rules.may_open("new", SEATS[:2], {"b", "c"}, {"b": following, "c": following})
    assert not rules.may_open("new", SEATS[:1], {"b", "c"}, {"b": following, "c": following})
    assert not rules.may_open("new", SEATS[:2], {"b", "c"}, {"b": following})
    assert not rules.may_open("new", SEATS[:2], {"b", "c"}, {"b": following, "c": Status(cluster="other")})


def test_a_joiner_starts_only_when_every_voter_lists_its_new_seat():
    seats = [*SEATS[:2], seat := Seat(9, "url-c", votes=False)]
    assert rules.all_voters_know(seat, seats, OWNERS, {"a": Status(seats=seats), "b": Status(seats=seats)})
    assert not rules.all_voters_know(seat, seats, OWNERS, {"a": Status(seats=seats), "b": Status(seats=SEATS)})


def request(caller="x", round_=0, **txn):
    return Request(caller=caller, floor=0, round=round_, txn=Txn(**txn))


def test_frame_commits_that_expect_the_same_scan_share_one_bundle():
    commits = [request(f"store-{n % 7}", expect={"scan": b"", f"f{n}": None}, put={f"f{n}": b""}) for n in range(100)]
    assert len(pack(commits)) == 1


@pytest.mark.parametrize(
    "pair",
    [
        [request(put={"k": b""}), request("y", put={"k": b""})],
        [request(put={"k": b""}), request("y", expect={"k": None})],
        [request(put={"k": b""}), request("y", delete_prefixes=["k"])],
        [request(round_=1), request(round_=2)],
        [request(put={"a": bytes(MAX_BYTES - 1)}), request(put={"b": b""})],
    ],
)
def test_requests_that_conflict_or_are_too_large_travel_apart(pair):
    assert len(pack(pair)) == len(pack(pair[::-1])) == 2


def test_the_lead_goes_to_a_much_quicker_disk_and_stays_if_all_are_slow():
    def peers(*syncs_s):
        return {str(seat): Status(serving=True, seat_id=seat, sync_s=each) for seat, each in enumerate(syncs_s, 1)}

    assert rules.quicker_seat(0.3, SEATS, peers(0.05, 0.002)) == 2
    assert rules.quicker_seat(0.3, SEATS, peers(0.2, None)) is None


def test_a_very_slow_member_keeps_the_lead_while_every_majority_needs_it():
    peers = {"b": Status(serving=True, seat_id=1, sync_s=0.002), "c": Status(cluster="first")}
    assert rules.quicker_seat(0.7, SEATS, peers) is rules.quicker_seat(0.7, SEATS[:2], peers) is None
    assert rules.quicker_seat(0.05, SEATS, peers) == 1


def test_a_slow_disk_hands_its_copy_to_another_founder_unless_an_earlier_release_would_choose_otherwise():
    slow, quick = replace(holding(2, 9), is_slow=True), replace(holding(2, 8), is_slow=False)
    assert plan(slow, quick, quick) == Found("b", "a", NAMES)
    assert plan(slow, quick, holding(2, 8)) == plan(slow, slow, slow) == found("a")


def test_a_slow_member_gives_way_only_to_a_cluster_that_can_open_without_it():
    peers = {"b": Status(serving=True, cluster="first", seat_id=1), "c": Status(cluster="first")}
    assert rules.holds_up_a_joiner(2, SEATS, OWNERS, peers)
    assert not rules.holds_up_a_joiner(0.1, SEATS, OWNERS, peers)
    assert not rules.holds_up_a_joiner(2, SEATS[:2], OWNERS, peers)
    assert not rules.holds_up_a_joiner(2, SEATS, OWNERS, peers | {"b": replace(peers["b"], commits=True)})
    assert not any(rules.holds_up_a_joiner(2, SEATS, OWNERS, {name: peers[name]}) for name in peers)
