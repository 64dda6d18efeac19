from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from slicefarm.local.pacing import CATCH_UP_S, FairQueue, Pacer

TURN = 1000


def serve(queue, turns):
    """Serves machines that always have more of the same, and counts their bytes."""
    sent = Counter()
    for _ in range(turns):
        sender, size = queue.pop()
        sent[sender] += size
        queue.add(sender, sender, size)
    return sent


def busy_queue(sizes):
    queue = FairQueue()
    for machine, size in enumerate(sizes):
        queue.add(machine, machine, size)
    return queue


@pytest.mark.parametrize("late_s", [0, CATCH_UP_S / 2])
def test_the_rate_holds_even_if_every_sleep_runs_late(late_s):
    pacer, now_s = Pacer(1e6), 100.0
    for _ in range(10_000):
        if pause_s := pacer.charge(TURN, now_s):
            now_s += pause_s + late_s
    assert now_s - 100 == pytest.approx(10, abs=2 * CATCH_UP_S)


def test_idle_time_is_not_saved_up():
    assert Pacer(1e6).charge(1_000_000, now_s=3600) == pytest.approx(1 - CATCH_UP_S)


@given(st.lists(st.integers(100, TURN), min_size=2, max_size=8))
def test_busy_senders_get_equal_bytes_whatever_the_size_of_their_turns(sizes):
    sent = serve(busy_queue(sizes), 500)
    assert len(sent) == len(sizes)
    assert max(sent.values()) - min(sent.values()) <= TURN


def test_a_conversation_of_short_messages_passes_any_number_of_other_machines_bulk_turns():
    queue, control = busy_queue([TURN] * 500), "idle"
    for _ in range(100):
        serve(queue, 77)
        queue.add(control, control, 10)
        assert queue.pop() == (control, 10)


def test_a_heartbeat_waits_behind_its_own_machines_slices():
    queue = FairQueue()
    for machine in "ab":
        for number in range(3):
            queue.add(machine, f"{machine}{number}", TURN)
    queue.add("a", "heartbeat", 10)
    assert [queue.pop()[0] for _ in range(7)] == ["a0", "b0", "a1", "b1", "a2", "b2", "heartbeat"]


def test_a_machine_gains_nothing_by_more_connections():
    queue, sent = FairQueue(), Counter()
    for machine in "abbbbbbb":
        queue.add(machine, machine, TURN)
    for _ in range(1000):
        machine, size = queue.pop()
        sent[machine] += size
        queue.add(machine, machine, size)
    assert sent["a"] == pytest.approx(sent["b"], abs=TURN)


def test_a_late_sender_gets_no_credit_for_its_silence():
    queue, late = busy_queue([TURN]), "late"
    serve(queue, 1000)
    queue.add(late, late, TURN)
    assert serve(queue, 100)[late] == pytest.approx(50 * TURN, abs=TURN)
