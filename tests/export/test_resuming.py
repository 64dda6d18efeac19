"""Interruptions, faults, and things that are in the way."""

import contextlib
import dataclasses
import math
import os
import resource
import shutil
import signal
import subprocess
import sys
import textwrap
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import h5py
import pytest

from slicefarm import Client, Problem
from slicefarm.blobs.batches import LABEL_HEADER, BlobBatch
from slicefarm.client.endpoints import Endpoints
from slicefarm.client.volumes import SliceReader
from slicefarm.export import export_frames, export_slices, feed, slices
from tests.export.readers import OUTS, assert_holds, snapshot
from tests.system.commands import refusal, slicefarm
from tests.system.scans import random_scan
from tests.waiting import eventually

LARGE = {"rows": 100, "columns": 260}


def killed(cluster, scan, out, when, bits=32):
    """Exports in a process that gets SIGKILL after so many slices, or on its nth rename."""
    script = f"""
        import itertools, os, sys
        from slicefarm import Client
        from slicefarm.export import export_slices

        def die_at(moment):
            if moment:
                os.kill(os.getpid(), 9)

        renames, (what, count) = itertools.count(1), {when!r}
        sys.addaudithook(lambda event, _: die_at(event == "os.rename" == what and next(renames) == count))
        client = Client.from_file({str(cluster)!r})
        watch = lambda done, _: die_at(what == "slices" and done >= count)
        export_slices(client, {scan!r}, {str(out)!r}, {bits}, on_progress=watch)
    """
    return subprocess.run([sys.executable, "-c", textwrap.dedent(script)], timeout=100).returncode == -signal.SIGKILL


@pytest.fixture
def rows_read(monkeypatch):
    rows, read = [], SliceReader.read
    monkeypatch.setattr(SliceReader, "read", lambda reader, images: rows.extend(images) or read(reader, images))
    return rows


@pytest.mark.parametrize("name", OUTS)
def test_a_killed_export_is_not_there_and_carries_on(finished, farm, client, tmp_path, rows_read, name):
    scan, out = finished(**LARGE), tmp_path / name
    assert killed(farm.file, scan.name, out, ("slices", 40))
    assert not out.exists()
    export_slices(client, scan.name, out)
    assert_holds(out, scan.reference)
    assert len(rows_read) <= scan.rows - 40


@pytest.mark.parametrize(("name", "made"), [("volume.h5", False), ("stack", True), ("volume.zarr", True)])
def test_a_kill_at_any_rename_is_made_good(finished, farm, client, tmp_path, name, made):
    scan = finished(rows=2)
    for rename in range(1, 20):
        out = tmp_path / str(rename) / name
        (out if made else out.parent).mkdir(parents=True)
        if not killed(farm.file, scan.name, out, ("os.rename", rename)):
            break
        assert not any((out / record).exists() for record in (".zattrs", "recipe")) if made else not out.exists()
        export_slices(client, scan.name, out)
        assert_holds(out, scan.reference)
    assert 3 < rename < 19


@pytest.mark.parametrize("name", OUTS)
def test_what_a_power_cut_lost_is_written_again(finished, farm, client, tmp_path, name):
    scan, out = finished(**LARGE), tmp_path / name
    assert killed(farm.file, scan.name, out, ("slices", scan.rows))
    unfinished = tmp_path / f"{name}.unfinished"
    files = sorted(path for path in [unfinished / "draft", *unfinished.glob("draft/**/*")] if path.is_file())
    with files[0].open("r+b") as file:
        file.write(bytes(100_000))
        file.truncate(files[0].stat().st_size * 2 // 3)
    for path in files[1::7]:
        path.unlink()
    with (unfinished / "progress.jsonl").open("ab") as file:
        file.write(b"[3,0.1,\0\0\xff")
    export_slices(client, scan.name, out)
    assert_holds(out, scan.reference)


def test_a_resumed_16_bit_export_equals_an_unbroken_one(finished, farm, client, tmp_path):
    scan = finished(**LARGE)
    assert killed(farm.file, scan.name, tmp_path / "resumed.h5", ("slices", 40), bits=16)
    for name in ("resumed.h5", "unbroken.h5"):
        export_slices(client, scan.name, tmp_path / name, bits=16)
    with h5py.File(tmp_path / "unbroken.h5") as file:
        assert_holds(tmp_path / "resumed.h5", file["exchange/data"][()])


@pytest.mark.parametrize("name", OUTS)
def test_a_full_disk_is_named_and_the_export_carries_on(finished, farm, client, tmp_path, name):
    scan, out = finished(columns=260), tmp_path / name
    small_disk = {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))}
    result = slicefarm("export", scan.name, out, "--cluster", farm.file, **small_disk)
    assert result.returncode == 1 and result.stderr.startswith(f"Error: Cannot write {out}: File too large")
    assert not out.exists()
    export_slices(client, scan.name, out)
    assert_holds(out, scan.reference)


def test_too_little_room_is_refused_at_once(finished, client, tmp_path, monkeypatch, rows_read):
    scan, usage = finished(), shutil.disk_usage(tmp_path)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=scan.reference.nbytes - 1))
    with pytest.raises(Problem, match="MB are free"):
        export_slices(client, scan.name, tmp_path / "stack")
    assert not rows_read and not list(tmp_path.iterdir())


@pytest.mark.parametrize("name", OUTS)
def test_only_the_same_request_touches_an_export(finished, farm, client, tmp_path, rows_read, name):
    scan, other, out = finished(), finished(), tmp_path / name

    def assert_others_are_refused():
        before = snapshot(tmp_path)
        with pytest.raises(Problem, match=f"of another scan, {scan.name}"):
            export_slices(client, other.name, out)
        with pytest.raises(Problem, match="with 32 bits"):
            export_slices(client, scan.name, out, bits=16)
        assert snapshot(tmp_path) == before

    assert killed(farm.file, scan.name, out, ("slices", 1))
    assert_others_are_refused()
    record = export_slices(client, scan.name, out)
    assert_others_are_refused()
    before, rows_read[:] = snapshot(tmp_path), []
    assert export_slices(client, scan.name, out) == record
    assert snapshot(tmp_path) == before and not rows_read


@pytest.mark.parametrize(
    ("name", "theirs"),
    [
        ("stack", "stack"),
        ("stack", "stack/recon_00000.tiff"),
        ("stack", "stack/slicefarm.json"),
        ("stack", "stack/recipe/slicefarm.json"),
        ("stack", "stack/unfinished/thesis.txt"),
        ("stack", "stack.unfinished/progress.jsonl"),
        ("volume.h5", "volume.h5"),
        ("volume.h5", "volume.h5/thesis.txt"),
        ("volume.h5", "volume.h5.unfinished/draft"),
        ("volume.zarr", "volume.zarr/.zattrs"),
    ],
)
def test_what_is_not_ours_is_left_alone(finished, client, tmp_path, name, theirs):
    (tmp_path / theirs).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / theirs).write_text("{}")
    before = snapshot(tmp_path)
    with pytest.raises(Problem, match="was left as it is"):
        export_slices(client, finished().name, tmp_path / name)
    assert snapshot(tmp_path) == before


def test_a_file_that_appears_meanwhile_is_left_alone(finished, client, tmp_path):
    scan, out = finished(), tmp_path / "volume.h5"
    with pytest.raises(Problem, match="appeared during the export"):
        export_slices(client, scan.name, out, on_progress=lambda *_: out.write_text("thesis"))
    assert out.read_text() == "thesis"
    out.unlink()
    export_slices(client, scan.name, out)
    assert_holds(out, scan.reference)


def test_a_stack_that_lost_a_file_does_not_pass_for_whole(finished, client, tmp_path):
    export_slices(client, (scan := finished()).name, tmp_path)
    (tmp_path / "recon_00004.tiff").unlink()
    with pytest.raises(Problem, match="other than a whole export"):
        export_slices(client, scan.name, tmp_path)


def cut_short(path):
    os.truncate(path, path.stat().st_size - 1)


@pytest.mark.parametrize(
    ("name", "part", "damage"),
    [
        ("volume.zarr", "0/0", shutil.rmtree),
        ("volume.zarr", "1/1/0/0", os.remove),
        ("volume.zarr", "0/1/0/0", cut_short),
        ("volume.zarr", "0/.zarray", os.remove),
        ("volume.zarr", ".zgroup", os.remove),
        ("stack", "recon_00004.tiff", cut_short),
        ("volume.h5", "", cut_short),
    ],
)
def test_a_damaged_export_does_not_pass_for_whole(finished, client, tmp_path, name, part, damage):
    export_slices(client, (scan := finished(rows=70)).name, out := tmp_path / name)
    damage(out / part)
    with pytest.raises(Problem, match="other than a whole export"):
        export_slices(client, scan.name, out)


@pytest.mark.parametrize(
    ("export", "lost"),
    [(export_slices, "data"), *((export_frames, name) for name in ("data", "data_white", "data_dark", "theta"))],
)
def test_a_file_that_lost_a_dataset_does_not_pass_for_whole(finished, client, tmp_path, export, lost):
    scan, out = finished(), tmp_path / "out.h5"
    assert export(client, scan.name, out) == export(client, scan.name, out)
    with h5py.File(out, "r+") as file:
        del file["exchange"][lost]
    with pytest.raises(Problem, match="other than a whole export"):
        export(client, scan.name, out)


@pytest.mark.parametrize("suffix", ["", ".h5", ".zarr", ".npy"])
def test_a_name_that_is_too_long_is_refused(finished, farm, tmp_path, suffix):
    assert "too long" in refusal("export", finished().name, tmp_path / ("n" * 300 + suffix), "--cluster", farm.file)


def test_altered_bytes_are_never_written(finished, client, tmp_path, monkeypatch):
    scan, ask, flips = finished(), Endpoints.ask, {"left": math.inf}

    async def flipping(*call, **options):
        answer = await ask(*call, **options)
        names = answer.headers.get(LABEL_HEADER, "")
        if "slices.5." not in names or not flips["left"]:
            return answer
        flips["left"] -= 1
        blobs = BlobBatch.checked(names, answer.body).blobs.items()
        pieces = [bytes(blob[:-1]) + bytes([blob[-1] ^ name.startswith("slices.5.")]) for name, blob in blobs]
        return dataclasses.replace(answer, body=b"".join(pieces))

    monkeypatch.setattr(Endpoints, "ask", flipping)
    with pytest.raises(Problem, match=r"Slice 5 .* differed from its published digest"):
        export_slices(client, scan.name, tmp_path / "stack")
    assert not (tmp_path / "stack").exists()
    flips["left"] = 1
    export_slices(client, scan.name, tmp_path / "stack")
    assert_holds(tmp_path / "stack", scan.reference)
    assert not flips["left"]


def test_exports_follow_a_running_scan_and_keep_out_of_each_others_way(farm, client, tmp_path):
    farm.open(scan := random_scan(rows=70))
    farm.send(scan, scan.slots[:-1])
    with ThreadPoolExecutor() as pool:
        exports = [pool.submit(export_slices, client, scan.name, tmp_path / name) for name in OUTS]
        eventually(lambda: len(list(tmp_path.glob("*.unfinished/progress.jsonl"))) == len(OUTS))
        with pytest.raises(Problem, match="Another export is writing"):
            export_slices(client, scan.name, tmp_path / "stack")
        farm.send(scan, scan.slots[-1:])
        assert all(export.result() for export in exports)
    for name in OUTS:
        assert_holds(tmp_path / name, scan.reference)


def test_following_ends_when_the_scan_stalls_or_is_cancelled(start_farm, tmp_path):
    farm = start_farm(workers=1, stall_after_s=2)
    farm.open(scan := random_scan())
    farm.send(scan, scan.slots[:-3])
    with Client.from_file(farm.file) as client:
        with pytest.raises(Problem, match="has stalled, with 0 of 10 slices final and 3 of 16 frames missing"):
            export_slices(client, scan.name, tmp_path / "stack")
        client.cancel(scan.name)
        with pytest.raises(Problem, match=r"was cancelled.*rerun --incomplete"):
            export_slices(client, scan.name, tmp_path / "stack")
    assert not list(tmp_path.glob("stack*"))


@pytest.mark.parametrize("options", [[], ["--frames"]])
@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM])
def test_a_command_that_waits_for_a_store_stops_when_told(start_farm, tmp_path, stop, options):
    farm = start_farm(workers=1, stores=2)
    farm.run(scan := random_scan(columns=520))
    farm.kill("store-0")
    farm.kill("store-1")
    command = ["slicefarm", "export", scan.name, tmp_path / "out.h5", "--cluster", farm.file, *options]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        eventually(lambda: len(list(tmp_path.glob("out.h5.unfinished/*"))) > 1)
        process.send_signal(stop)
        assert "Traceback" not in process.communicate(timeout=20)[1]
    assert process.returncode == 130 and not list(tmp_path.glob("out*"))


def test_a_slow_disk_holds_back_the_reading(finished, client, tmp_path, monkeypatch, rows_read):
    scan, ahead, write_piece = finished(rows=24, columns=400), [], slices.write_piece

    def slowly(*piece):
        time.sleep(0.02)
        ahead.append(len(rows_read) - len(ahead))
        return write_piece(*piece)

    monkeypatch.setattr(slices, "write_piece", slowly)
    monkeypatch.setattr(feed, "_HELD_BYTES", 3 * scan.reference[0].nbytes)
    export_slices(client, scan.name, tmp_path / "stack")
    assert len(ahead) == scan.rows and max(ahead) <= 3


@pytest.mark.parametrize("shape", [LARGE, {"rows": 70, "columns": 520}], ids=["small slices", "large slices"])
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_an_export_outlasts_a_store(start_farm, tmp_path, fault, shape):
    farm = start_farm(workers=1)
    farm.run(scan := random_scan(**shape))
    store, faults = next(name for name, node in farm.nodes.items() if node["role"] == "store"), [fault]
    with Client.from_file(farm.file) as client:
        strike = lambda done, _: done and faults and farm.signal(store, faults.pop())  # noqa: E731
        export_slices(client, scan.name, tmp_path / "volume.h5", on_progress=strike)
    if fault == signal.SIGSTOP:
        farm.signal(store, signal.SIGCONT)
    assert not faults
    assert_holds(tmp_path / "volume.h5", scan.reference)


@pytest.mark.long
def test_exports_outlast_the_coordinator_while_another_scan_streams(start_farm, tmp_path):
    farm, under_way, killed_it = start_farm(), threading.Barrier(len(OUTS) + 1), threading.Event()
    farm.run(scan := random_scan(rows=300, columns=260))
    farm.open(live := random_scan(rows=32, columns=128, angles=300))

    def export(name):
        def meet_the_fault(done, _):
            if done and not killed_it.is_set():
                under_way.wait(60)
                killed_it.wait(60)

        with Client.from_file(farm.file) as client:
            return export_slices(client, scan.name, tmp_path / name, on_progress=meet_the_fault)

    with ThreadPoolExecutor() as pool:
        work = [*(pool.submit(export, name) for name in OUTS), pool.submit(farm.send, live, live.slots)]
        under_way.wait(60)
        farm.kill("coordinator-0")
        killed_it.set()
        farm.restart("coordinator-0")
        for each in work:
            each.result()
    farm.check(live)
    for name in OUTS:
        assert_holds(tmp_path / name, scan.reference)


@pytest.mark.parametrize(
    ("name", "mine"),
    [
        ("stack", "notes.txt"),
        ("stack", "analysis/rois.csv"),
        ("stack", "draft/recon_00001-edited.tiff"),
        ("volume.zarr", "draft/labels/0/0/0/0"),
        ("volume.npy", "draft.txt"),
    ],
)
def test_a_users_file_in_an_unfinished_export_is_in_the_way(finished, farm, client, tmp_path, name, mine):
    scan, out = finished(**LARGE), tmp_path / name
    assert killed(farm.file, scan.name, out, ("slices", 40))
    (mine := tmp_path / f"{name}.unfinished" / mine).parent.mkdir(parents=True, exist_ok=True)
    mine.write_text("an hour's work")
    before = snapshot(tmp_path)
    with pytest.raises(Problem, match=mine.name):
        export_slices(client, scan.name, out)
    assert snapshot(tmp_path) == before


@pytest.mark.parametrize("fails", [False, True])
@pytest.mark.parametrize("export", [export_slices, export_frames])
def test_a_users_file_that_appears_during_an_export_stays(finished, client, tmp_path, export, fails):
    scan, mine = finished(rows=2), tmp_path / "out.h5.unfinished/analysis/rois.csv"

    def save(*_):
        mine.parent.mkdir(exist_ok=True)
        mine.write_text("an hour's work")
        if fails:
            raise ZeroDivisionError

    with contextlib.suppress(ZeroDivisionError, ExceptionGroup):
        export(client, scan.name, tmp_path / "out.h5", on_progress=save)
    assert (tmp_path / "out.h5").exists() != fails
    assert [path for path in mine.parents[1].rglob("*") if path.is_file()] == [mine]


@pytest.mark.parametrize("spare_bytes", [0, 3000, 6000, 9000])
def test_an_hdf5_export_whose_metadata_does_not_fit_fails_in_one_line(finished, farm, tmp_path, spare_bytes):
    scan, out = finished(angles=600), tmp_path / "volume.h5"
    limit = (1 << 14) + scan.reference.nbytes + spare_bytes

    def limited():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (limit, limit))

    command = ["slicefarm", "export", scan.name, out, "--cluster", farm.file]
    failed = subprocess.run(command, preexec_fn=limited, capture_output=True, text=True)
    assert (failed.returncode, len(failed.stderr.splitlines()), out.exists()) == (1, 1, False)
    subprocess.run(command, check=True)
    assert_holds(out, scan.reference)


def test_an_export_that_another_release_began_starts_again(finished, farm, client, tmp_path, monkeypatch):
    scan, out = finished(**LARGE), tmp_path / "stack"
    assert killed(farm.file, scan.name, out, ("slices", 40))
    (tmp_path / "stack.unfinished/draft/recon_00900.tiff").write_text("as that release named it")
    monkeypatch.setattr("slicefarm.export.draft.SOFTWARE", "slicefarm 99")
    export_slices(client, scan.name, out)
    assert len(list(out.glob("*.tiff"))) == scan.rows
    assert_holds(out, scan.reference)
