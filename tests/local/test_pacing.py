from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from slicefarm.local.pacing import CATCH_UP_S, FairQueue, Pacer, Sender

TURN = 1000


def serve(queue, turns):
    """Serves senders that always have more of the same, and counts their bytes."""
    sent = Counter()
    for _ in range(turns):
        sender, size = queue.pop()
        sent[sender] += size
        queue.add(sender, size)
    return sent


def busy_queue(sizes):
    queue = FairQueue()
    for size in sizes:
        queue.add(Sender(), size)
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


def test_a_conversation_of_short_messages_passes_any_number_of_bulk_turns():
    queue, control = busy_queue([TURN] * 500), Sender()
    for _ in range(100):
        serve(queue, 77)
        queue.add(control, 10)
        assert queue.pop() == (control, 10)


def test_a_late_sender_gets_no_credit_for_its_silence():
    queue, late = busy_queue([TURN]), Sender()
    serve(queue, 1000)
    queue.add(late, TURN)
    assert serve(queue, 100)[late] == pytest.approx(50 * TURN, abs=TURN)
