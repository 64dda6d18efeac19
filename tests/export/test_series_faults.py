"""Exports and files of series that are spoilt, cut short, or begin late."""

import contextlib
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest

from slicefarm import Client, Problem
from slicefarm.export import export_frames, export_slices
from slicefarm.model.recipe import Rerun
from slicefarm.model.scan import volume_name
from slicefarm.sources.companions import recipe_path
from tests.system.commands import succeeds
from tests.system.test_series import begin, finish, random_series, send


def whole(farm, series, count):
    begin(farm, series)
    send(farm, series, range(count))
    assert finish(farm, series, count).ok
    farm.wait(series)
    return series.name


def reconstructed(file, *flags):
    succeeds("reconstruct", file, "--out", out := file.with_suffix(".npy"), "--trust-angles", *flags)
    return np.load(out), json.loads(recipe_path(out).read_text())["warnings"]


def test_results_record_the_warnings_of_later_volumes(farm, client, tmp_path):
    (series := random_series(36)).frames["projections"][26:30] = 0
    name = whole(farm, series, 36)
    export_frames(client, name, raw := tmp_path / "raw.h5")
    for warnings in export_slices(client, name, tmp_path / "all.h5").warnings, reconstructed(raw, "--window", 12)[1]:
        assert [text[:10] for text in warnings if "nothing but zeros" in text] == ["Volume 2: "]
    assert "zeros" not in str(export_slices(client, name, tmp_path / "some.h5", volumes=np.s_[:2]).warnings)


@pytest.mark.parametrize("volumes", [None, np.s_[3:7]])
def test_exported_frames_give_the_same_volumes_with_no_flags(farm, client, tmp_path, volumes):
    name = whole(farm, random_series(400, columns=64, window=61, stride=45, first_projection=20), 400)
    export_frames(client, name, raw := tmp_path / "raw.h5", volumes=volumes)
    assert np.array_equal(reconstructed(raw)[0], client.volumes(name)[volumes or slice(None)])


def test_a_simulated_file_keeps_its_windows(tmp_path):
    shape = "--rows", 2, "--columns", 32, "--angles", 30, "--projections", 90
    succeeds("simulate", "--out", file := tmp_path / "foam.h5", *shape, "--window", 30, "--stride", 15)
    assert reconstructed(file)[0].shape == (5, 2, 32, 32)
    assert reconstructed(file, "--window", 45)[0].shape[0] == 2
    assert reconstructed(file, "--pick-projections", "0-29")[0].shape == (2, 32, 32)


def test_a_cancelled_series_gives_the_volumes_and_frames_that_it_has(farm, client, tmp_path):
    begin(farm, series := random_series(36))
    send(farm, series, [index for index in range(36) if index != 30])
    assert finish(farm, series, 36).ok
    final = client.volumes(series.name, range(2))
    client.cancel(series.name)

    export_slices(client, series.name, out := tmp_path / "final.npy", volumes=np.s_[:2])
    assert np.array_equal(np.load(out), final)
    with pytest.raises(Problem, match="volumes/2 was cancelled"):
        export_slices(client, series.name, tmp_path / "more.npy", volumes=np.s_[:3])

    raw, third = tmp_path / "raw.h5", tmp_path / "third.h5"
    assert export_frames(client, series.name, raw).incomplete
    volumes, warnings = reconstructed(raw)
    assert np.array_equal(volumes[:2], final) and warnings[0].startswith("INCOMPLETE: 1 of")
    assert export_frames(client, volume_name(series.name, 2), third).incomplete
    assert np.array_equal(reconstructed(third)[0], volumes[2])


@pytest.mark.parametrize(
    ("columns", "asked"), [(32, {}), (32, {"row_range": (1, 3), "keep_bad_frames": True}), (512, {})]
)
def test_the_frames_of_an_incomplete_rerun_give_its_bytes(farm, client, tmp_path, columns, asked):
    begin(farm, series := random_series(450, columns=columns, window=150))
    send(farm, series, sorted(set(range(450)) - {20, *range(160, 170), 333}))
    client.cancel(series.name)
    volumes = client.volumes(
        name := client.rerun(series.name, f"{series.name}-1", Rerun(incomplete=True, **asked)).name
    )
    for first in (0, 1):
        export_frames(client, name, raw := tmp_path / f"raw-{first}.h5", volumes=np.s_[first:3])
        assert np.array_equal(reconstructed(raw)[0], volumes[first:])
    succeeds("submit", raw, "--scan", again := f"{series.name}-2", "--trust-angles", "--cluster", farm.file)
    assert np.array_equal(client.volumes(again), volumes[1:])


@pytest.mark.parametrize(
    ("flags", "spelt_out"),
    [
        (("--sweep", 1, "--sweep-width", 1), ("--pick-projections", "8-19")),
        (("--skip-projections", "12-35"), ("--pick-projections", "0-11")),
        (("--window", 36), ("--first-projection", 0)),
        (("--window", 28), ("--first-projection", 8)),
    ],
)
def test_recorded_windows_give_way_to_flags(farm, client, tmp_path, flags, spelt_out):
    name = whole(farm, random_series(36, first_projection=8), 36)
    for file in (raw := tmp_path / "raw.h5"), (twin := tmp_path / "twin.h5"):
        export_frames(client, name, file)
    assert np.array_equal(reconstructed(raw, *flags)[0], reconstructed(twin, *flags, *spelt_out)[0])


def test_a_finished_export_of_a_series_that_lacks_a_projection_is_known_again(farm, client, tmp_path):
    begin(farm, series := random_series(36))
    send(farm, series, [index for index in range(36) if index != 15])
    assert finish(farm, series, 36).ok
    client.wait(volume_name(series.name, 2))
    client.cancel(series.name)
    client.rerun(series.name, again := f"{series.name}-again", Rerun(incomplete=True))
    for name, out in (series.name, tmp_path / "all.h5"), (volume_name(again, 1), tmp_path / "one.h5"):
        assert export_frames(client, name, out).checksum == export_frames(client, name, out).checksum


@pytest.mark.parametrize("late", [3, 14])
def test_an_export_of_frames_waits_for_one_in_an_earlier_window_or_between_two(farm, client, tmp_path, late):
    begin(farm, series := random_series(60, stride=18))
    send(farm, series, [index for index in range(30) if index != late])
    client.wait(volume_name(series.name, 1))
    with ThreadPoolExecutor(1) as pool:
        export = pool.submit(export_frames, client, series.name, tmp_path / "raw.h5", volumes=np.s_[:2])
        assert wait([export], 1).not_done
        send(farm, series, [late])
        assert not export.result().incomplete
    assert finish(farm, series, 30).ok


def test_a_rerun_of_a_stalled_series_gives_the_frames_that_it_has(start_farm, tmp_path):
    begin(farm := start_farm(workers=1, stall_after_s=2), series := random_series(60))
    send(farm, series, [index for index in range(24) if index != 3])
    farm.wait(series, "stalled")
    with Client.from_file(farm.file) as client:
        client.rerun(series.name, again := f"{series.name}-again", Rerun(filter="hann"))
        assert export_frames(client, again, tmp_path / "raw.h5", volumes=np.s_[:2]).incomplete


@pytest.mark.parametrize(("in_all_rows", "in_some"), [(True, False), (False, True), (True, True)])
def test_the_frames_of_some_rows_of_a_series_skip_the_zeros_that_it_does(farm, client, tmp_path, in_all_rows, in_some):
    frames = (series := random_series(300, window=100)).frames
    if in_all_rows:  # The second run leaves a lone one in the next window.
        frames["projections"][30:40], frames["projections"][197:201], frames["flats"][1] = 0, 0, 0
    if in_some:
        frames["projections"][120:124, 1:3] = 0
    part = client.rerun(whole(farm, series, 300), f"{series.name}-part", Rerun(row_range=(1, 3))).name
    if in_all_rows and in_some:
        with pytest.raises(Problem, match="could not tell which"):
            export_frames(client, part, tmp_path / "raw.h5")
    else:
        export_frames(client, part, raw := tmp_path / "raw.h5")
        assert np.array_equal(reconstructed(raw)[0], client.volumes(part))


def test_commands_say_that_their_rerun_waits_for_a_stalled_series(start_farm, tmp_path):
    begin(farm := start_farm(workers=1, stall_after_s=2), series := random_series(60))
    send(farm, series, [index for index in range(24) if index != 15])
    farm.wait(series, "stalled")
    rerun, again = ["rerun", series.name, "again"], series.name.partition("/")[0] + "/again"
    with contextlib.ExitStack() as stack:
        commands = []
        for words in rerun, ["export", again, tmp_path / "r.npy", "--volumes", "0:2"]:
            line = ["slicefarm", *words, "--cluster", farm.file]
            commands.append(command := stack.enter_context(subprocess.Popen(line, stderr=subprocess.PIPE, text=True)))
            stack.callback(command.kill)
            assert any(f"It waits for frames of '{series.name}'" in said for said in command.stderr)
        send(farm, series, [15])
        assert finish(farm, series, 24).ok
        assert [command.wait() for command in commands] == [0, 0]


def test_a_rerun_that_ended_before_its_series_exports_the_frames_of_its_volumes(farm, client, tmp_path):
    begin(farm, series := random_series(300, window=90))
    send(farm, series, range(270))
    again = client.rerun(series.name, f"{series.name}-again", Rerun(filter="hann", volumes=3)).name
    assert client.wait(again).projections is None
    export_frames(client, again, raw := tmp_path / "raw.h5")
    assert np.array_equal(reconstructed(raw)[0], client.volumes(again))
