"""The fixed seeds. Any change gives them other histories, so one that fails may have found an old bug.

Repeat it with `python -m checker simulate --seeds N:N+1 --log`, and fix its cause. Never leave a seed out.
"""

import pytest

from checker.sim.launch import simulate

SEEDS, AT_ONCE = 300, 10


@pytest.mark.long
@pytest.mark.timeout(0)  # A slow machine only takes longer. The simulator ends a seed that computes for ever.
@pytest.mark.parametrize("first", range(0, SEEDS, AT_ONCE))
def test_the_promises_hold(first):
    outcomes = list(simulate(range(first, first + AT_ONCE)))
    assert len(outcomes) == AT_ONCE
    if failed := [outcome.told() for outcome in outcomes if outcome.failures]:
        pytest.fail("\n\n".join(failed), pytrace=False)


@pytest.mark.long
@pytest.mark.timeout(0)
def test_the_promises_hold_behind_bad_ports():
    outcomes = list(simulate(range(AT_ONCE), arguments={"faults": ["mtu", "trickle", "lossy", "stop"]}))
    assert len(outcomes) == AT_ONCE
    if failed := [outcome.told() for outcome in outcomes if outcome.failures]:
        pytest.fail("\n\n".join(failed), pytrace=False)
