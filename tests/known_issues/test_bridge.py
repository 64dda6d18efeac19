"""Frames that a detector does not label pass for others."""

import pytest

from tests.bridges.rig import CENTER, Bridges, new_scan
from tests.bridges.test_delivery import refuse, run
from tests.bridges.test_previous import PREVIOUS, bare_scan, make_read_only
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
async def test_flats_that_neither_a_read_only_spool_nor_the_cluster_took_do_not_give_way_to_older_ones(farm, tmp_path):
    with Bridges(tmp_path) as bridges:
        assert await run(farm, bridges, [new_scan()], **PREVIOUS) == 0
        with pytest.MonkeyPatch.context() as patch:
            make_read_only(patch)
            refuse(patch)
            assert await run(farm, bridges, [new_scan()], **PREVIOUS) != 0
        status = await run(farm, bridges, [bare_scan()], **PREVIOUS)
    with the_bug():
        assert status == 4, "The scan was sent with the flats of the scan before last."


@open_bug
@pytest.mark.parametrize("option", ["center_from", "darks_from"])
async def test_no_centre_or_darks_are_lent_past_a_scan_that_a_read_only_spool_missed(farm, tmp_path, option):
    with Bridges(tmp_path) as bridges:
        assert await run(farm, bridges, [old := new_scan()]) == 0
        with pytest.MonkeyPatch.context() as patch:
            make_read_only(patch)
            assert await run(farm, bridges, [new_scan()]) == 0
        center = None if option == "center_from" else CENTER
        scan = new_scan(darks=0)
        assert await run(farm, bridges, [scan], center=center, **{option: "previous"}) == 0
    warnings = farm.status(scan)["warnings"]
    with the_bug():
        assert not any(old.name in warning for warning in warnings), "The scan before last is the lender."
