"""What can still go wrong with frames that come straight from a detector."""

import asyncio

from slicefarm.bridges.spool import open_spool
from slicefarm.net.loops import run_together
from tests.bridges.beamline import Beamline
from tests.bridges.test_order import late_for_a_while
from tests.bridges.test_spool import FRAME
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
async def test_a_frame_that_has_waited_for_two_seconds_outlasts_a_power_cut(tmp_path):
    with open_spool(tmp_path, 10**7) as opened:
        serial = await opened.buffer.add(FRAME)
        await run_together(asyncio.sleep(2), opened.buffer.keep_spilling())
    assert opened.buffer.kept == {serial}
    with the_bug():
        assert opened.buffer.on_disk == {serial}


@open_bug
def test_a_series_that_is_stopped_before_its_only_darks_does_not_wait_for_them():
    (beamline := Beamline("Start", "End")).assembly.chosen = {"window": 4}
    beamline.scan(abort_at=7)
    lacking = beamline.stop()
    with the_bug():
        assert lacking == {0: []}


@open_bug
def test_flats_of_another_exposure_are_not_used_unscaled():
    (beamline := Beamline(variables={"DifferentFlatExposure": "Different"})).scan()
    assert beamline.stop() == {0: []}
    with the_bug():
        assert "not scaled" not in " ".join(beamline.assembly.scans[0].notes)


@open_bug
def test_stamps_that_catch_up_slowly_are_not_taken_for_an_ignored_trigger():
    lacking = late_for_a_while(0.1).stop()[0]
    with the_bug():
        assert not lacking
