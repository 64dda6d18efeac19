"""What was done before cluster version 8 means the same afterwards."""

from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from checker.sim.smoke import Scan
from slicefarm.coordinator.api.public import _is_same_rerun
from slicefarm.coordinator.core.expiry import ServiceTime
from slicefarm.model.accounts import USAGE_PREFIX
from slicefarm.model.recipe import Rerun
from slicefarm.model.records import Header
from tests.coordinator.stage import Stage, settings
from tests.simulated import simulated, started


@pytest.mark.parametrize(("accepted_at", "is_kept"), [(90, True), (110, False)])
def test_a_scan_of_0_10_from_after_the_restore_expires_unless_another_loss_follows(accepted_at, is_kept):
    header = Header("ab", "complete", 1, "engine", accepted_at=accepted_at)
    values = ServiceTime({}, 100_000).begin().put
    assert ServiceTime(values, 100_000).is_kept(header) == is_kept
    assert ServiceTime(values, 50_000).is_kept(header)  # That loss came under a slow clock.


def test_a_scan_from_before_version_8_is_in_no_usage():
    (stage := Stage()).farm.version_reached(7)
    stage.accept("g/a", settings())
    stage.settle()
    stage.farm.version_reached(8)
    stage.settle()
    assert not any(key.startswith(USAGE_PREFIX) for key in stage.ledger)


@pytest.mark.parametrize(("ring_method", "is_same"), [(None, True), ("sort", False)])
def test_turning_a_correction_off_repeats_an_earlier_rerun_only_if_that_has_none(ring_method, is_same):
    asked, outcome = Rerun(ring_method="average"), replace(settings(), remove_rings=True, ring_method=ring_method)
    assert _is_same_rerun(asked.as_in_0_10(), asked, SimpleNamespace(declared=outcome)) == is_same


@simulated()
async def test_a_rerun_that_turns_ring_removal_on_again_names_no_method_that_a_worker_of_0_10_would_die_of():
    patch("slicefarm.coordinator.api.public.CORRECTIONS", 99).start()  # The simulation has a process of its own.
    async with (await started()).client() as client:
        await Scan("g/a").send(client)
        await client.rerun("g/a", "plain", Rerun(remove_rings=False))
        await client.rerun("g/plain", "again", Rerun(remove_rings=True))
        asked = (await client.recipe("g/again")).origin.asked
        assert (asked.remove_rings, asked.ring_method) == (True, None)
