"""The judge notices when a safeguard is taken out of the product."""

import contextlib

import pytest

from checker.sim.launch import simulate

SAFEGUARDS = ["sync of a pack's folder", "second copy", "fence", "beginning again"]
MOST_SEEDS = 200
"""One seed in four or more fails, so whichever way a change deals them, one among these does."""


@pytest.mark.slow
@pytest.mark.timeout(1200)  # It usually needs four seeds, and under a minute.
@pytest.mark.parametrize("safeguard", SAFEGUARDS)
def test_a_seed_breaks_a_promise_without(safeguard):
    outcomes = simulate(range(MOST_SEEDS), "checker.sim.sabotage:without", {"safeguard": safeguard}, jobs=2)
    with contextlib.closing(outcomes):
        assert any(" is broken " in failure for outcome in outcomes for failure in outcome.failures)
