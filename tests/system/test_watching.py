"""`watch` takes each scan in a folder to its export, once."""

import contextlib
import itertools
import json
import os
import secrets
import shutil
import subprocess
import time
from unittest.mock import patch

import h5py
import numpy as np
import pytest
import tifffile

from slicefarm import AsyncClient, Client
from slicefarm.client.reuse import Reuse
from slicefarm.detector.unattended import Unattended
from slicefarm.detector.watching import Needs
from slicefarm.sources.files import Choices
from slicefarm.sources.files.growing import GrowingScan
from tests.sources.scan_files import Read, dxchange, write_hdf5
from tests.system import writers
from tests.system.commands import refusal, slicefarm, succeeds
from tests.system.farm import scan_path
from tests.waiting import eventually


class Watch:
    def __init__(self, farm, root):
        self.farm, self.folder, self.group = farm, root / "visit", f"w{secrets.token_hex(4)}"
        self.out, self.log = self.folder / "out", root / "log"
        self.folder.mkdir()
        self.flags = ["watch", self.folder, "--group", self.group, "--cluster", farm.file, "--center", 15.5]
        self.flags += ["--export", self.out / "{name}.h5"]

    def write(self, name, seed):
        projections = writers.FRAMES["projections"] + np.uint16(seed)
        parts = {"data_white": writers.FRAMES["flats"], "data_dark": writers.FRAMES["darks"]}
        about = {"measurement/sample/name": f"rock {seed}"}
        return dxchange(self.folder / name, about, data=projections, theta=(writers.ANGLES, "deg"), **parts)

    @contextlib.contextmanager
    def running(self, *flags):
        command = ["slicefarm", *map(str, [*self.flags, "--quiet-s", 300, *flags])]
        with self.log.open("w") as log, subprocess.Popen(command, stdout=log) as process:
            try:
                yield
            finally:
                process.kill()

    def once(self, *flags):
        return slicefarm(*self.flags, "--once", "--quiet-s", 3, *flags)

    def scans(self):
        listed = self.farm.ask("GET", f"/v1/scans/{self.group}").json()["scans"]
        return {scan["name"].partition("/")[2]: scan["state"] for scan in listed}

    def saved(self, name):
        return self.farm.ask("GET", scan_path(f"{self.group}/{name}")).json().get("saved_frames", 0)

    def until_saved(self, name, frames):
        eventually(lambda: self.saved(name) >= frames, patience_s=120)

    def has_exported(self, path, name, *flags):
        succeeds("reconstruct", path, "--center", 15.5, "--out", own := self.folder.with_name("own.npy"), *flags)
        with h5py.File(self.out / f"{name}.h5") as file:
            return np.array_equal(file["exchange/data"], np.load(own))


@pytest.fixture
def watch(farm, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return Watch(farm, tmp_path)


def test_each_file_gets_one_scan_and_one_export_and_a_bad_one_stops_no_other(watch):
    watch.write("a.h5", 1), watch.write(".hidden.h5", 2), watch.write("flats.h5", 3), watch.write("b c.nx", 4)
    (watch.folder / "bad.h5").write_text("no scan"), (watch.folder / "loop.h5").symlink_to("loop.h5")
    first = watch.once()
    assert first.returncode == 1 and "bad.h5 is not an HDF5 file" in first.stderr and "Traceback" not in first.stderr
    assert watch.scans() == {"a": "complete", "b c": "complete"}
    with h5py.File(watch.out / "b c.h5") as file:
        about = json.loads(file["process/export/record"][()])["scan"]
    assert about == {"sample": "rock 4", "source_file": str(watch.folder / "b c.nx")}

    (watch.folder / "bad.h5").unlink(), (watch.folder / "loop.h5").unlink(), (watch.folder / "b c.nx").touch()
    with h5py.File(replaced := watch.folder / "a.h5", "r+") as file:
        file["exchange/data"][11, 3, 16] += 500
    assert watch.once().returncode == 0
    assert watch.scans() == dict.fromkeys(["a", "a~2", "b c"], "complete")
    assert watch.has_exported(replaced, "a~2")

    watch.farm.ask("DELETE", scan_path(f"{watch.group}/a~2"))
    assert "a~2 was deleted, and is not sent again" in watch.once().stdout
    assert sorted(path.name for path in watch.out.iterdir()) == ["a.h5", "a~2.h5", "b c.h5"]


@pytest.mark.parametrize("is_folder", [False, True])
def test_a_scan_is_followed_through_a_kill(watch, is_folder):
    path = watch.folder / ("rock" if is_folder else "rock.h5")
    angles = ["--angle-range", 0, 172.8, "--planned", 25] * is_folder
    flags = [*angles, "--planned-flats", 4, "--match", "rock*"]
    with contextlib.closing((writers.tiffs if is_folder else writers.tomoscan)(path)) as writer:
        with watch.running(*flags):
            list(itertools.islice(writer, 12))
            watch.until_saved("rock", 8)
        with watch.running(*flags):
            list(itertools.islice(writer, 12))
            watch.until_saved("rock", 20)
            list(writer)
            eventually((watch.out / "rock.h5").exists, patience_s=120)
    assert watch.once(*flags).returncode == 0
    assert watch.scans() == {"rock": "complete"}
    assert watch.has_exported(path, "rock", *angles)


def test_a_scan_that_leaves_its_plan_is_sent_again_as_it_ended(watch):
    writer = writers.tomoscan(path := watch.folder / "rock.h5", theta=writers.ANGLES + 1)
    with contextlib.closing(writer), watch.running():
        list(itertools.islice(writer, 12))
        watch.until_saved("rock", 8)
        list(writer)
        eventually((watch.out / "rock~2.h5").exists, patience_s=120)
    assert watch.scans() == {"rock": "cancelled", "rock~2": "complete"}
    assert watch.has_exported(path, "rock~2")


def test_flags_that_could_never_work_are_refused_at_the_start(watch):
    assert "Put {name} in it" in refusal(*watch.flags, "--export", "all.h5")
    assert "taken for a scan" in refusal(*watch.flags, "--export", watch.folder / "{name}.h5")
    assert "--planned" in refusal(*watch.flags, "--angle-range", 0, 180)


def test_a_scan_whose_pixel_size_comes_last_is_sent_again_and_so_is_one_whose_size_is_corrected(watch):
    size = "measurement/instrument/objective/resolution"
    writer = writers.tomoscan(path := watch.folder / "rock.h5", more={size: ([0.69], "um")})
    with contextlib.closing(writer), watch.running():
        list(itertools.islice(writer, 12))
        watch.until_saved("rock", 8)
        list(writer)
        eventually((watch.out / "rock~2.h5").exists, patience_s=120)
    shutil.rmtree(os.environ["XDG_CACHE_HOME"])
    with h5py.File(path, "a") as file:
        file[size][0] = 0.7
    assert watch.once().returncode == 0
    assert watch.scans() == {"rock": "cancelled", "rock~2": "complete", "rock~3": "complete"}


@pytest.mark.parametrize(("method", "tail", "word"), [("DELETE", "", "deleted"), ("POST", "/cancel", "cancelled")])
def test_a_scan_that_the_user_ends_while_it_is_followed_stays_so(watch, method, tail, word):
    writer = writers.tomoscan(watch.folder / "rock.h5", more={"measurement/sample/name": "rock"})
    with contextlib.closing(writer), watch.running():
        list(itertools.islice(writer, 12))
        watch.until_saved("rock", 8)
        watch.farm.ask(method, scan_path(f"{watch.group}/rock") + tail)
        for _ in writer:
            time.sleep(0.2)
        eventually(lambda: f"rock was {word}" in watch.log.read_text(), patience_s=120)
    assert "rock~2" not in watch.scans()


def test_whatever_could_be_a_scan_is_sent_or_named(watch):
    (watch.folder / "day1").mkdir()
    for seed, name in enumerate(["tomo_data_000012.h5", "sand_16.h5", "flats.h5", ".hidden.h5", "day1/rock.h5"]):
        watch.write(name, seed)
    for _ in range(2):
        done = watch.once("--export", watch.folder / "{name}_16.h5", "--export", watch.folder / "{name}_rec/tiffs")
        assert done.returncode == 0, done.stderr
        assert watch.scans() == {"tomo_data_000012": "complete", "sand_16": "complete"}
        assert all(f"{name}: It is left out" in done.stdout for name in ("flats.h5", ".hidden.h5", "day1"))


def test_new_shared_flats_send_no_old_scan_again_and_another_export_is_not_vouched_for(watch, tmp_path):
    watch.write("rock.h5", 0)
    for count in 4, 2:
        shutil.rmtree(os.environ["XDG_CACHE_HOME"], ignore_errors=True)
        flats = dxchange(tmp_path / "flats.h5", data_white=writers.FRAMES["flats"][-count:])
        assert watch.once("--flats", flats).returncode == 0
    assert "with 32 bits" in watch.once("--flats", flats, "--bits", 8).stderr
    assert watch.scans() == {"rock": "complete"}


@pytest.mark.parametrize("flags", ["--bits 8 --grey-percentiles 1 99 --crop 0:4,:,4:20 --export-bin 2", "--frames"])
def test_its_exports_are_those_that_export_writes_with_the_same_flags(watch, tmp_path, flags):
    assert ("would be taken for a scan" in watch.once(*flags.split()).stderr) == (flags == "--frames")
    watch.out = tmp_path / "elsewhere"
    watch.flags[-1] = watch.out / "{name}.h5"
    watch.write("rock.h5", 0)
    assert watch.once(*flags.split()).returncode == 0
    written_ns = (watch.out / "rock.h5").stat().st_mtime_ns
    command = ["slicefarm", "export", f"{watch.group}/rock", tmp_path / "own.h5", "--cluster", watch.farm.file]
    subprocess.run([*command, *flags.replace("export-", "").split()], check=True, capture_output=True, timeout=120)
    with h5py.File(watch.out / "rock.h5") as watched, h5py.File(tmp_path / "own.h5") as own:
        assert watched["exchange/data"].dtype.kind == "u"
        assert np.array_equal(watched["exchange/data"], own["exchange/data"])
    shutil.rmtree(os.environ["XDG_CACHE_HOME"], ignore_errors=True)
    assert watch.once(*flags.split()).returncode == 0 and (watch.out / "rock.h5").stat().st_mtime_ns == written_ns


def test_a_change_of_a_linked_file_is_noticed(watch, tmp_path):
    raw = write_hdf5(tmp_path / "raw.h5", {"data": writers.FRAMES["projections"]})
    with h5py.File(path := watch.write("rock.h5", 0), "a") as file:
        del file["exchange/data"]
        file["exchange/data"] = h5py.ExternalLink("../raw.h5", "data")
    with watch.running():
        eventually((watch.out / "rock.h5").exists, patience_s=120)
        with h5py.File(raw, "a") as file:
            file["data"][7] += 9
        eventually((watch.out / "rock~2.h5").exists, patience_s=120)
    assert watch.has_exported(path, "rock~2")


def take_tiffs(folder, seed, frames):
    folder.mkdir(exist_ok=True)
    for kind, index in frames:
        tifffile.imwrite(file := folder / f"{kind}_{index}.tif", writers.FRAMES[kind][index] + np.uint16(seed))
        os.utime(file, (0, 1e9 + 600 * seed + writers.ORDER.index((kind, index))))


@pytest.mark.parametrize("was_sent", [True, False])
def test_a_folder_whose_retake_pauses_is_not_sent_until_that_goes_on(watch, was_sent):
    angles = "--angle-range", 0, 172.8, "--planned", 25
    take_tiffs(path := watch.folder / "rock", 0, writers.ORDER)
    assert not was_sent or watch.once(*angles).returncode == 0
    take_tiffs(path, 1, writers.ORDER[:14])
    paused = watch.once(*angles)
    assert len(watch.scans()) == was_sent
    assert paused.returncode == 1 and "two acquisitions" in paused.stderr
    flags = "--follow", "--quiet-s", 3, "--scan", f"{watch.group}/own", "--cluster", watch.farm.file
    assert "two acquisitions" in refusal("submit", path, *flags, *angles)
    take_tiffs(path, 1, writers.ORDER[14:])
    assert watch.once(*angles).returncode == 0
    assert watch.has_exported(path, "rock~2" if was_sent else "rock", *angles)


@pytest.mark.parametrize("lost", [writers.ORDER[12:15], [("projections", 0)]])
def test_a_retake_that_lost_frames_does_not_get_the_old_ones_in_their_places(watch, lost):
    angles = "--angle-range", 0, 172.8, "--planned", 25
    take_tiffs(path := watch.folder / "rock", 0, writers.ORDER)
    assert watch.once(*angles).returncode == 0
    take_tiffs(path, 1, [frame for frame in writers.ORDER if frame not in lost])
    mixed = watch.once(*angles)
    assert mixed.returncode == 1 and "two acquisitions" in mixed.stderr and set(watch.scans()) == {"rock"}
    take_tiffs(path, 1, writers.ORDER)
    assert watch.once(*angles).returncode == 0 and watch.has_exported(path, "rock~2", *angles)


@pytest.mark.parametrize("mended", [(1, 2), (0, 2)])
def test_a_sent_folder_with_two_mended_frames_is_sent_again(watch, mended):
    angles = "--angle-range", 0, 172.8, "--planned", 25
    take_tiffs(path := watch.folder / "rock", 0, writers.ORDER)
    assert watch.once(*angles).returncode == 0
    take_tiffs(path, 1, [("projections", index) for index in mended])
    assert watch.once(*angles).returncode == 0 and watch.has_exported(path, "rock~2", *angles)


def test_a_retake_that_lost_its_first_projection_is_refused_although_the_first_taking_was_never_sent(watch):
    take_tiffs(path := watch.folder / "rock", 0, writers.ORDER)
    take_tiffs(path, 1, [frame for frame in writers.ORDER if frame != ("projections", 0)])
    refused = watch.once("--angle-range", 0, 172.8, "--planned", 25)
    assert refused.returncode == 1 and "two acquisitions" in refused.stderr and not watch.scans()


@pytest.mark.parametrize("keeps_notes", [True, False])
def test_no_export_is_made_of_a_scan_that_the_flags_would_not_give(watch, tmp_path, keeps_notes):
    def once(*flags):
        shutil.rmtree(watch.out, ignore_errors=True)
        if not keeps_notes:
            shutil.rmtree(tmp_path / "cache", ignore_errors=True)
        return watch.once(*flags)

    path = watch.write("rock.h5", 0)
    assert once("--filter", "hann").returncode == 0
    assert "has filter hann in place of" in watch.once().stdout
    for flags in [], ["--filter", "parzen"], ["--filter", "hann", "--center", 15]:
        assert "was sent with other flags" in (refused := once(*flags)).stderr and refused.returncode == 1
        assert not list(watch.out.glob("*"))
    assert once("--filter", "hann").returncode == 0 and watch.has_exported(path, "rock", "--filter", "hann")


async def test_a_retake_that_has_not_yet_replaced_its_only_flats_is_not_sent_at_once(watch):
    async def send(phase):
        growing = GrowingScan(path, Choices(center=15.5, angle_range=(0, 172.8)), {"projections": 25})
        return await Unattended(client, f"{watch.group}/rock", growing, Reuse(), 60).send(phase, Needs(rest_s=1e4))

    take_tiffs(path := watch.folder / "rock", 0, writers.ORDER)
    async with AsyncClient.from_file(watch.farm.file) as client:
        await client.wait(await send("quiet"), 60)
        take_tiffs(path, 1, [frame for frame in writers.ORDER if frame[0] != "flats"])
        assert isinstance(await send("resting"), Needs)
        take_tiffs(path, 1, writers.ORDER)
        assert await send("resting") == f"{watch.group}/rock~2"


def test_data_files_that_were_copied_around_their_master_are_sent(watch):
    links = {f"entry/data/data_00000{n}": h5py.ExternalLink(f"rock_data_00000{n}.h5", "data") for n in (1, 2)}
    for n, part in enumerate(np.split(writers.FRAMES["projections"], [12]), 1):
        os.utime(write_hdf5(watch.folder / f"rock_data_00000{n}.h5", {"data": part}), (0, 1030 - 10 * n))
    os.utime(write_hdf5(watch.folder / "rock_master.h5", links), (0, 1015))
    sent = watch.once("--angle-range", 0, 172.8, "--planned", 25, "--flat-value", 60000)
    assert sent.returncode == 0 and [*watch.scans().values()] == ["complete"], sent.stderr


def test_a_file_whose_retake_pauses_is_not_sent(watch):
    path = watch.write("rock.h5", 0)
    for some, status in (slice(0), 0), (slice(10), 1), (slice(10, None), 0):
        with h5py.File(path, "a") as file:
            file["exchange/data"][some] += 7
        assert watch.once().returncode == status
    assert set(watch.scans()) == {"rock", "rock~2"} and watch.has_exported(path, "rock~2")


def test_new_rights_and_other_flags_send_no_old_scan_again(watch, tmp_path):
    write_hdf5(path := watch.write("rock.h5", 0), {"measurement/instrument/objective/resolution": ([0.69], "um")}, "a")
    flats = dxchange(tmp_path / "flats.h5", data_white=writers.FRAMES["flats"][-2:])
    assert watch.once("--pixel-size-um", 2, "--flats", flats).returncode == 0
    for rights in 0o640, 0o600:
        path.chmod(rights)
        assert watch.once().returncode == 0
        assert watch.scans() == {"rock": "complete"}
    before = path.stat()
    with h5py.File(path, "a") as file:
        file["exchange/data"][7] += 9
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert watch.once().returncode == 0 and watch.has_exported(path, "rock~2")


@pytest.mark.parametrize("has_ended", [False, True])
@pytest.mark.parametrize("twist", ["other flags", "a flat of zeros"])
def test_a_scan_that_is_begun_is_carried_on_with_its_own_settings(watch, twist, has_ended):
    angles, path = ["--angle-range", 0, 172.8, "--planned", 25], watch.folder / "rock"
    flags = [*angles, "--planned-flats", 4, "--match", "rock"]
    with contextlib.closing(writers.tiffs(path)) as writer:
        list(itertools.islice(writer, 12))
        if twist == "a flat of zeros":
            tifffile.imwrite(path / "rock_flats_0.tif", 0 * writers.FRAMES["flats"][0])
        with watch.running(*flags):
            watch.until_saved("rock", 11)
        list(itertools.islice(writer, None if has_ended else 6))
        with watch.running(*flags, *["--filter", "hann", "--metadata", "op=b"] * (twist == "other flags")):
            eventually(lambda: watch.saved("rock") > 11 or len(watch.scans()) > 1, patience_s=120)
            list(writer)
            eventually(lambda: list(watch.out.glob("rock*.h5")), patience_s=120)
    assert watch.scans() == {"rock": "complete"}
    assert watch.has_exported(path, "rock", *angles)


def test_a_folder_that_is_renamed_while_it_is_followed_leaves_no_stalled_scan(watch):
    flags = "--angle-range", 0, 172.8, "--planned", 25, "--planned-flats", 4, "--match", "r*", "--quiet-s", 10
    with contextlib.closing(writers.tiffs(draft := watch.folder / "r.tmp")) as writer:
        list(itertools.islice(writer, 12))
        with watch.running(*flags):
            # It must not go quiet meanwhile. Touching any file but the newest would look like a retake.
            eventually(lambda: (draft / "rock_projections_7.tif").touch() or watch.saved("r.tmp"), patience_s=120)
            list(writer)
            draft.rename(watch.folder / "r")
            eventually(lambda: watch.scans() == {"r.tmp": "cancelled", "r": "complete"})


def test_another_spelling_of_the_folder_sends_no_old_scan_again(watch, tmp_path):
    watch.write("rock.h5", 1)
    tifffile.imwrite(flats := tmp_path / "white.tif", writers.FRAMES["flats"] + np.uint16(5), photometric="minisblack")
    assert watch.once("--flats", flats).returncode == 0
    watch.flags[1] = watch.folder / ".." / watch.folder.name
    assert watch.once().returncode == 0 and watch.scans() == {"rock": "complete"}


def test_a_deleted_scan_stays_so_beside_its_namesake(watch):
    for seed, name in enumerate(["rock.h5", "rock.hdf"]):
        watch.write(name, seed)
        assert watch.once().returncode == 0
    watch.farm.ask("DELETE", scan_path(f"{watch.group}/rock"))
    assert "rock was deleted" in watch.once().stdout and "rock~3" not in watch.scans()


def test_a_deleted_scan_stays_so_beside_another_folders(watch):
    for seed, day in enumerate("ab"):
        (watch.folder / day).mkdir()
        watch.flags[1] = watch.write(f"{day}/rock.h5", seed).parent
        assert watch.once().returncode == 0
    watch.farm.ask("DELETE", scan_path(f"{watch.group}/rock"))
    watch.flags[1] = watch.folder / "a"
    assert "rock was deleted" in watch.once().stdout and "rock~3" not in watch.scans()


def test_a_scan_that_another_command_is_following_is_not_cancelled(start_farm, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    watch = Watch(start_farm(stall_after_s=600), tmp_path)
    with contextlib.closing(writers.tomoscan(watch.folder / "rock.h5")) as writer, watch.running("--planned-flats", 6):
        list(itertools.islice(writer, 12))
        watch.until_saved("rock", 8)
        with watch.running():
            watch.until_saved("rock~2", 8)
        assert watch.scans() == {"rock": "acquiring", "rock~2": "acquiring"}


def test_a_file_whose_name_a_rerun_has_gets_the_next_name(watch):
    watch.write("rock.h5", 1)
    assert watch.once().returncode == 0
    succeeds("rerun", f"{watch.group}/rock", "rock-2", "--center", 16, "--cluster", watch.farm.file)
    path = watch.write("rock-2.h5", 2)
    assert watch.once().returncode == 0 and watch.has_exported(path, "rock-2~2")


def test_the_end_of_a_name_chooses_no_format(watch, tmp_path):
    watch.write("pin.nxs.h5", 1), watch.write("rod.npy.h5", 2), watch.write("0.5mm.h5", 3)
    assert watch.once("--export", tmp_path / "stacks/{name}").returncode == 0
    assert {path.parent.name for path in tmp_path.glob("stacks/*/*.tif*")} == {"pin_nxs", "rod_npy", "0.5mm"}


@pytest.mark.parametrize(("has_one", "gets_one"), [(1, 1), (0, 1), (1, 0)])
def test_a_scan_that_is_begun_keeps_its_lender(watch, tmp_path, has_one, gets_one):
    for seed in 1, 2:
        path = watch.write("lender.h5", seed).rename(tmp_path / "lender.h5")
        with h5py.File(path, "r+") as file:
            file["exchange/data_dark"][:] += np.uint16(seed)
        succeeds("submit", path, "--scan", f"{watch.group}/{seed}", "--center", 15.5, "--cluster", watch.farm.file)
    with contextlib.closing(writers.tomoscan(watch.folder / "rock.h5")) as writer:
        with watch.running("--planned-flats", 4, *["--darks-from", f"{watch.group}/1"] * has_one):
            list(itertools.islice(writer, 12))
            watch.until_saved("rock", 8)
        with watch.running("--planned-flats", 4, *["--darks-from", f"{watch.group}/2"] * gets_one):
            list(itertools.islice(writer, 10))
            eventually(lambda: watch.saved("rock") > 15 or watch.saved("rock~2"), patience_s=120)
            list(writer)
            eventually(lambda: list(watch.out.glob("rock*.h5")), patience_s=120)
    if has_one:
        assert watch.once("--planned-flats", 4).returncode == 0
    assert watch.scans() == dict.fromkeys(["1", "2", "rock"], "complete")


def test_a_whole_scan_keeps_its_lender_although_the_cache_is_lost(watch, tmp_path):
    path = watch.write("lender.h5", 1).rename(tmp_path / "lender.h5")
    with h5py.File(path, "r+") as file:
        file["exchange/data_white"][:] += np.uint16(1)
    succeeds("submit", path, "--scan", f"{watch.group}/lender", "--center", 15.5, "--cluster", watch.farm.file)
    watch.write("rock.h5", 2)
    assert watch.once("--flats-from", f"{watch.group}/lender").returncode == 0
    shutil.rmtree(tmp_path / "cache")
    assert watch.once().returncode == 0 and watch.scans().keys() == {"lender", "rock"}
    shutil.rmtree(tmp_path / "cache")
    watch.write("rock.h5", 3)
    assert watch.once().returncode == 0 and "rock~2" in watch.scans()


def test_angles_that_come_20_s_after_the_last_frame_are_not_missed(watch):
    writer = writers.tomoscan(path := watch.folder / "rock.h5", theta=None)
    with contextlib.closing(writer), watch.running("--planned-flats", 4, "--quiet-s", 60):
        list(itertools.islice(writer, 12))
        watch.until_saved("rock", 8)
        list(writer)
        time.sleep(20)
        with h5py.File(path, "a") as file:
            file["exchange/theta"] = writers.ANGLES + 1
        eventually((watch.out / "rock~2.h5").exists, patience_s=120)
    assert watch.scans() == {"rock": "cancelled", "rock~2": "complete"}


def test_a_finished_file_that_is_being_submitted_with_other_flats_is_not_cancelled(start_farm, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    watch = Watch(start_farm(stall_after_s=600), tmp_path)
    read, scan = Read(watch.write("rock.h5", 1)), f"{watch.group}/rock"
    with Client.from_file(watch.farm.file) as client:
        client.open(scan, read.settings)
        client.put_frame(scan, "flats", 0, read.flats[0] + 1)
        client.put_frame(scan, "projections", 0, read.projections[0])
    assert watch.once().returncode == 0 and watch.scans() == {"rock": "acquiring", "rock~2": "complete"}


async def test_a_finished_file_that_is_replaced_while_it_is_sent_leaves_no_unfinished_scan(watch):
    async def send(seed):
        growing = GrowingScan(watch.write("rock.h5", seed), Choices(center=15.5), {})
        await Unattended(client, f"{watch.group}/rock", growing, Reuse(), 3).send("quiet", Needs())

    async with AsyncClient.from_file(watch.farm.file) as client:
        with patch.object(client, "put_frame", side_effect=InterruptedError), pytest.raises(InterruptedError):
            await send(1)
        await send(2)
    assert watch.scans()["rock"] == "cancelled"


@pytest.mark.parametrize(
    "other",
    ["--bits 16", "--grey-percentiles 1 99", "--crop 0:2,:,:", "--export-bin 2", "--unit 1/cm"],
)
def test_an_export_is_vouched_for_only_with_all_the_flags_that_made_it(watch, other):
    watch.write("a.h5", 1)
    flags = ["--pixel-size-um", 2, "--bits", 8, "--grey-percentiles", 20, 80]
    for _ in range(2):
        assert (ran := watch.once(*flags)).returncode == 0 and "were clipped" in ran.stdout
    assert (ran := watch.once(*flags, *other.split())).returncode == 1 and "exported to" not in ran.stdout


def test_a_wide_scan_whose_centre_was_searched_for_is_exported_at_a_later_start_with_equal_flags(watch):
    del watch.flags[6:8]
    succeeds("simulate", "--out", watch.folder / "a.h5", "--rows", 2, "--columns", 512, "--find-center")
    first = "--ring-strength", 1, "--paganin", 0, "--skip-projections", "7,3"
    succeeds("submit", watch.folder / "a.h5", "--cluster", watch.farm.file, "--scan", f"{watch.group}/a", *first)
    ran = watch.once(
        "--remove-rings", "--skip-projections", "3,7", "--export", watch.out / "{name}.zarr", "--ngff", 0.5
    )
    assert ran.returncode == 0 and "other flags" not in ran.stdout, ran.stderr
    assert sorted(path.name for path in watch.out.iterdir()) == ["a.h5", "a.zarr"]


def test_a_new_acquisition_is_sent_although_its_name_is_that_of_a_scan_that_is_gone(watch):
    watch.write("a.h5", 1)
    assert watch.once().returncode == 0
    watch.farm.ask("DELETE", scan_path(f"{watch.group}/a"))
    assert "is not sent again" in watch.once().stdout
    path = watch.write("a.h5", 2)
    assert watch.once().returncode == 0 and watch.has_exported(path, "a~2")


def test_so_is_one_whose_namesake_was_followed_while_it_was_written(watch):
    writer = writers.tomoscan(watch.folder / "rock.h5")
    with contextlib.closing(writer), watch.running():
        list(itertools.islice(writer, 12))
        watch.until_saved("rock", 8)
        list(writer)
        eventually((watch.out / "rock.h5").exists, patience_s=120)
    watch.farm.ask("DELETE", scan_path(f"{watch.group}/rock"))
    path = watch.write("rock.h5", 2)
    assert watch.once().returncode == 0 and watch.has_exported(path, "rock~2")
