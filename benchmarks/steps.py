"""Times each step of the recipe through every interface, on a fresh local cluster.

Each figure runs from the command or the first request until every slice is final. All slices are compared with
those of `reconstruct`.
"""

import argparse
import contextlib
import statistics
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.flags import parser_for, run
from benchmarks.interfaces import Figures, Trial, Watch, command, made_up_trial
from benchmarks.plain_http import PlainHttp
from slicefarm.client import Client
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.recipe import Rerun

_SHAPES = {"small": (60, 8, 128), "large": (600, 96, 1024)}
"""Angles, rows and columns."""
_STEPS = {
    "plain": {},
    "bin 2": {"bin": 2},
    "bin 4": {"bin": 4},
    "tilt": {"tilt_deg": 1.0},
    "phase": {"paganin": 100, "energy_kev": 20, "distance_mm": 160, "pixel_size_um": 2},
    "zingers": {"remove_zingers": True},
    "closing flats": {"closing_flats": 5},
    "rings": {"ring_strength": 3},
    "sharp": {"sharp": True},
}


def _timed(trial: Trial, client: Client, name: str, recipe: dict, wrong: list[str]) -> Watch:
    flags = [f"--{key.replace('_', '-')}" + f"={value}" * (value is not True) for key, value in recipe.items()]
    watch, out, http = Watch(), trial.file.with_name("out.npy"), PlainHttp(trial.cluster)
    file, cluster = (trial.file, "--center", trial.settings.center, *flags), ("--cluster", trial.cluster)

    def stream(api: Client | PlainHttp, scan: str) -> None:
        api.open(scan, trial.settings.changed(recipe))
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda frame: api.put_frame(scan, *frame), trial.frames))
        api.wait(scan, 120)

    def rerun() -> None:
        http.rerun("steps/source", f"{name}-again", Rerun(**recipe))
        http.wait(f"steps/{name}-again", 120)

    watch("reconstruct", command, "reconstruct", *file, "--out", out)
    watch("submit", command, "submit", *file, *cluster, "--scan", f"steps/{name}-file")
    watch("client", stream, client, f"steps/{name}-client")
    watch("HTTP", stream, http, f"steps/{name}-http")
    watch("re-run", rerun)
    for scan in (f"steps/{name}-{way}" for way in ("file", "client", "http", "again")):
        wrong += [scan] * (not np.array_equal(client.volume(scan), np.load(out)))
        client.delete(scan)
    return watch


def _measure(flags: argparse.Namespace) -> Figures:
    runs, wrong = defaultdict[str, list[Watch]](list), list[str]()
    for shape in flags.shapes:
        with contextlib.ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="slicefarm-", dir=flags.data_in)))
            cluster = stack.enter_context(local_cluster(folder / "cluster", LocalPlan(workers=2, worker_cores=2)))
            trial = made_up_trial(cluster, folder / "scan.h5", _SHAPES[shape])
            client = stack.enter_context(Client.from_file(cluster))
            command(
                "submit", trial.file, "--center", trial.settings.center, "--cluster", cluster, "--scan=steps/source"
            )
            for number, step in enumerate(flags.steps * flags.repeats):
                runs[f"{shape}, {step}"].append(_timed(trial, client, str(number), _STEPS[step], wrong))
    return Figures({case: {k: statistics.median(t[k] for t in ts) for k in ts[0]} for case, ts in runs.items()}, wrong)


if __name__ == "__main__":
    parser = parser_for(__doc__)
    parser.add_argument("--shapes", nargs="+", choices=_SHAPES, default=list(_SHAPES))
    parser.add_argument("--steps", nargs="+", choices=_STEPS, default=list(_STEPS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--data-in", type=Path, help="where to keep the data meanwhile")
    run(parser, _measure)
