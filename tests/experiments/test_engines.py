from pathlib import Path

import numpy as np
import pytest

from experiments.engines.rival import RivalSum
from slicefarm.engine import RunningSum, Threads
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings


@pytest.mark.parametrize(("rival", "needs"), [("float", "avx2"), ("integer", "avx512_vnni")])
def test_a_rival_engine_still_builds_and_gives_nearly_the_same_slice(monkeypatch, rival, needs):
    if needs not in Path("/proc/cpuinfo").read_text():
        pytest.skip(f"This CPU has no {needs}.")
    monkeypatch.setenv("RIVAL_ENGINE", rival)
    settings = synthetic_settings(4, 128, 200)
    with Threads(1) as threads:
        sums = [engine(settings, 4, threads) for engine in (RunningSum, RivalSum)]
        for kind in FRAME_KINDS:
            for running in sums:
                running.add(kind, SyntheticScan(settings).read_band(kind, range(settings.count(kind)), range(4)))
        kept, other = (running.slice(2) for running in sums)
    assert np.linalg.norm(other - kept) < 0.1 * np.linalg.norm(kept)
