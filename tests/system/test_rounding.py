"""A scan keeps how it is rounded through repeated requests and re-runs, with the bytes of one machine."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.phantoms import Phantom
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Rerun
from tests.engine.test_sectors import slices_of
from tests.simulated import simulated, started


@pytest.mark.parametrize(("tolerance", "other"), [(None, 1e-4), (1e-4, 1e-3)])
@simulated()
async def test_a_repeat_and_a_rerun_without_a_tolerance_take_the_scans(tolerance, other):
    phantom = Phantom("pin", 2, 64, np.arange(64) * 180 / 64, off_middle=0.4)
    settings, frames = phantom.settings(tolerance=tolerance), phantom.frames()
    async with (await started()).client() as client:
        await client.open("g/a", settings, "one")
        await client.open("g/a", replace(settings, tolerance=None), "one")
        with pytest.raises(Problem, match="other settings"):
            await client.open("g/a", replace(settings, tolerance=other), "one")
        for kind, some in frames.items():
            for index, frame in enumerate(some):
                await client.put_frame("g/a", kind, index, frame)
        await client.rerun("g/a", "b", Rerun(filter="hann"))
        await client.rerun("g/a", "c", Rerun(tolerance=other))
        volumes = []
        for name, changes in {"g/a": {}, "g/b": {"filter": "hann"}, "g/c": {"tolerance": other}}.items():
            await client.wait(name)
            volumes.append(await client.volume(name))
            assert np.array_equal(volumes[-1], slices_of(own := replace(settings, **changes), frames))
            assert (await client.recipe(name)).settings.tolerance == own.tolerance
        assert not np.array_equal(volumes[0], volumes[2])
