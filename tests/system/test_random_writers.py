"""Whatever a writer does, a followed or watched scan ends as its finished file would, or does not turn final."""

import contextlib
import random
import secrets
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import h5py
import numpy as np
import pytest
import tifffile

from slicefarm import Client
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.dxchange import FRAMES as DATASETS
from tests.sources.scan_files import Read
from tests.system.writers import ANGLES, FRAMES, ORDER
from tests.waiting import eventually

STYLES = "swmr", "kept open", "laid out", "appended", "tiffs"
TWISTS = "none", "retake", "mended frame", "late angles", "late metadata", "rename"
PLAN = {"rotation/start": 0, "rotation/step": 7.2, "rotation/num_angles": 25}


class Writer:
    """Its files never look finished before they are, so no outcome depends on how long a step takes."""

    def __init__(self, folder, style, twist, seed):
        self.style, self.twist, self._random = style, twist, random.Random(f"{style} {seed}")
        self.path = folder / (style if style == "tiffs" else f"{style}.h5")
        self._draft = self.path.with_name(f".{self.path.name}") if twist == "rename" else self.path

    def run(self):
        if self.twist == "retake":
            self._take([(*frame, 7) for frame in ORDER[: self._random.randrange(8, 24)]])
        frames = [(*frame, 0) for frame in ORDER]
        if self.twist == "mended frame":
            frames.insert(self._random.randrange(20, 28), (*self._random.choice(ORDER[:12]), 3))
        self._take(frames)
        if self.style != "tiffs":
            with h5py.File(self._draft, "a") as file:
                file["exchange/theta"] = ANGLES + (self.twist == "late angles")
                if self.twist == "late metadata":
                    file["measurement/sample/name"] = "rock"
        self._draft.rename(self.path)

    def _take(self, frames):
        with contextlib.ExitStack() as closing:
            put = self._put_tiff if self.style == "tiffs" else self._begin_hdf5(closing)
            for kind, index, more in frames:
                put(kind, index, FRAMES[kind][index] + np.uint16(more))
                time.sleep(self._random.choices([0.01, 0.2, 2.5], [15, 15, 1])[0])

    def _put_tiff(self, kind, index, pixels):
        if not self._draft.exists() or (self.twist == "late angles" and index == 20):
            self._draft.mkdir(exist_ok=True)
            np.savetxt(self._draft / "angles.txt", ANGLES + (index == 20), header="degrees")
        tifffile.imwrite(self._draft / f"{kind}_{index}.tif", pixels)

    def _begin_hdf5(self, closing):
        first = closing.enter_context(h5py.File(self._draft, "w", libver="latest" if self.style == "swmr" else None))
        first.update({f"process/acquisition/{name}": [value] for name, value in PLAN.items()})
        for kind, name in DATASETS.items():
            growing = {"shape": (0, 6, 32), "maxshape": (None, 6, 32), "chunks": (1, 6, 32)}
            first.create_dataset(
                name, dtype="u2", **{"shape": FRAMES[kind].shape} if self.style == "laid out" else growing
            )
        if self.style == "swmr":
            first.swmr_mode = True
        elif self.style != "kept open":
            first.close()

        def put(kind, index, pixels):
            with contextlib.nullcontext(first) if first else h5py.File(self._draft, "a") as file:
                if index == len(stack := file[DATASETS[kind]]):
                    stack.resize(index + 1, 0)
                stack[index] = pixels
                stack.flush()

        return put


def require_equal(client, scan, path):
    settings, read = client.recipe(scan).settings, Read(path)
    np.testing.assert_allclose(settings.angles_deg, read.settings.angles_deg, atol=1e-4, rtol=0)
    assert (settings.metadata, settings.lost_frames) == (read.settings.metadata, 0), scan
    for kind in FRAME_KINDS:
        saved = [client.frame(scan, kind, index, settings) for index in range(settings.count(kind))]
        assert np.array_equal(saved, getattr(read, kind)), (scan, kind)


@pytest.mark.parametrize("seed", range(len(TWISTS)))
def test_random_writers(cluster_file, tmp_path, monkeypatch, seed):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    (folder := tmp_path / "visit").mkdir()
    followed, watched = (f"{letter}{secrets.token_hex(4)}" for letter in "fw")
    writers = [Writer(folder, style, TWISTS[(seed + k) % len(TWISTS)], seed) for k, style in enumerate(STYLES)]
    flags = "--cluster", cluster_file, "--center", 15.5, "--quiet-s", 280, "--planned-flats", 4
    with contextlib.ExitStack() as ending, Client.from_file(cluster_file) as client:

        def start(*words):
            process = ending.enter_context(subprocess.Popen(["slicefarm", *map(str, words + flags)]))
            ending.callback(process.kill)
            return process

        def final(group):
            return [scan.name for scan in client.scans(group).scans if scan.final_slices]

        def writer_of(scan):
            return writers[STYLES.index(scan.partition("/")[2].partition("~")[0])]

        start("watch", folder, "--group", watched)
        followers = [start("submit", one.path, "--follow", "--scan", f"{followed}/{one.style}") for one in writers]
        with ThreadPoolExecutor(len(writers)) as pool:
            list(pool.map(Writer.run, writers))
        for writer, follower in zip(writers, followers, strict=True):
            may_fail = writer.style in ("swmr", "tiffs") and writer.twist not in ("none", "rename")
            assert follower.wait(200) in (0, may_fail), writer.style
            assert (f"{followed}/{writer.style}" in final(followed)) == (follower.returncode == 0)
        eventually(lambda: set(map(writer_of, final(watched))) == set(writers), patience_s=120)
        assert len(final(watched)) == len(writers)
        for scan in final(followed) + final(watched):
            require_equal(client, scan, writer_of(scan).path)
        for scan in client.scans(watched).scans:
            client.delete(scan.name)
