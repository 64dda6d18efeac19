"""A beamline's own steps on a cluster."""

import contextlib
import json
import os
import re
import shlex
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote

import h5py
import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from slicefarm import Client
from slicefarm.sources.dxchange import write_dxchange
from tests.engine.steps import examples
from tests.engine.steps.scans import SMALL, Held
from tests.engine.steps.test_helix import Helical
from tests.engine.steps.test_moving import LENS, SHIFTS, Blobs
from tests.system.commands import refusal, slicefarm, succeeds
from tests.system.farm import problem_code, scan_path
from tests.system.scans import Scan, random_scan
from tests.system.test_reruns import as_if_sent, rerun
from tests.waiting import eventually

HOW_TO = dict(re.findall(r"```(\w+)\n(.*?)```", (Path(__file__).parents[2] / "docs/steps.md").read_text(), re.S))


@pytest.fixture
def installed(tmp_path, monkeypatch):
    """The example steps, here and in every process that is started."""
    folder = examples.install(tmp_path / "steps")
    monkeypatch.setattr(sys, "path", [*sys.path, str(folder)])
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep if os.environ.get("PYTHONPATH") else None)
    return folder


def recipe(farm, scan):
    return farm.get(f"{scan_path(scan.name)}/recipe").json()


def test_the_manual_s_step_is_installed_and_runs(installed, start_farm, tmp_path, monkeypatch):
    farm, project = start_farm(workers=2), tomllib.loads(HOW_TO["toml"])["project"]
    write_dxchange(Held(SMALL.but(flicker=0.05, size=0.4)), tmp_path / "scan.h5")
    monkeypatch.setenv("SLICEFARM_CLUSTER", str(farm.file))
    monkeypatch.chdir(tmp_path)
    commands = [shlex.split(line)[1:] for line in HOW_TO["sh"].splitlines()]
    assert not [text for text in (refusal(*it) for it in commands[:2]) if "'level' is not installed" not in text]

    assert len((HOW_TO["python"] + HOW_TO["toml"]).splitlines()) <= 20
    (installed / "air.py").write_text(HOW_TO["python"])
    (info := installed / f"{project['name']}-{project['version']}.dist-info").mkdir()  # As pip does.
    (info / "METADATA").write_text(f"Name: {project['name']}\nVersion: {project['version']}\n")
    ((group, entries),) = project["entry-points"].items()
    (info / "entry_points.txt").write_text("\n".join([f"[{group}]", *map(" = ".join, entries.items())]))
    done = [slicefarm(*command) for command in commands]
    assert not [it.stderr for it in done if it.returncode]
    assert "`slicefarm rerun --step level:columns=NUMBER`" in "".join(it.stdout for it in done)
    for values in ("4,8", "5,6"):  # A finer sweep shares the folder, although the step's time is never the same.
        succeeds(*commands[0], "--out", "sweep.npy", "--sweep", "3", "--vary", f"steps.level.columns={values}")
    succeeds("export", "g01/rock", "rock.h5")
    succeeds("reconstruct", "scan.h5", "--out", "plain.npy")
    with Client.from_file(farm.file) as client, h5py.File("rock.h5") as file:
        assert client.volume("g01/rock").tobytes() == np.load("scan.npy").tobytes()
        # The step only adds a constant to each line, which shows in a slice's last bits.
        assert client.volume("g01/plain").tobytes() == np.load("plain.npy").tobytes() != np.load("scan.npy").tobytes()
        assert client.recipe("g01/rock").engine == json.loads(Path("scan.recipe.json").read_text())["engine"]
        assert b"level:columns=8" in file.visititems(lambda name, it: it[()] if name.endswith("/steps") else None)
    assert len(list(tmp_path.glob("rock-steps.level.columns-*/*.png"))) == 3
    assert "level:columns=8, at version 1" in slicefarm("status", "g01/rock").stdout


def test_steps_of_every_stage_outlive_a_worker_and_the_leader(installed, start_farm):
    farm = start_farm(workers=3, coordinators=2)
    steps = ["shade", {"name": "roll", "values": {"by": 2}}, "blur_rows", "scale_slice:factor=2"]
    scans = [random_scan(rows=44, steps=some, beam_hardening=[1, 0.1]) for some in (steps, steps[:1])]
    for scan in scans:
        farm.open(scan)
        farm.send(scan, scan.slots[:-2])
    farm.kill(eventually(lambda: next((it["name"] for it in farm.cluster()["workers"] if it["leased_rows"]), None)))
    farm.take_over()
    for scan in scans:
        assert farm.declare(scan).status_code == 200
        farm.send(scan, scan.slots[-2:])
        farm.check(scan)
    assert [step["installed"]["version"] for step in recipe(farm, scans[0])["settings"]["steps"]] == ["1.0"] * 4
    rerun(farm, scans[0], "sorted", steps=["blur_rows"], ring_method="sorting")
    farm.check(as_if_sent(scans[0], "sorted", steps=["blur_rows"], ring_method="sorting"))


def test_a_faulty_step_fails_only_its_own_scan_and_keeps_the_frames(installed, start_farm):
    farm = start_farm(workers=2)
    reasons = {"raises": "no mask", "crashes": "crashed", "nan": "NaN", "shape": "shape", "random": "not deterministic"}
    reasons["hangs"] = "hung"
    for how, reason in reasons.items():
        farm.open(scan := random_scan(steps=[f'faulty_projection:how="{how}"']))
        farm.send(scan, scan.slots)
        farm.wait(scan, "failed")
        assert re.search(f"Step 'faulty_projection' .*{reason}", str(farm.status(scan)))
    rerun(farm, scan, "plain", steps=[])
    farm.check(as_if_sent(scan, "plain", steps=[]))
    assert farm.total("healthy") == 2


def test_a_step_that_hangs_holds_up_no_other_scan_and_ends_with_its_own(installed, start_farm, tmp_path):
    farm, pid_file = start_farm(workers=1), tmp_path / "pid"
    farm.open(hanging := random_scan(rows=1, steps=[f'stuck:pid_file="{pid_file}"']))
    farm.send(hanging, hanging.slots)
    pid = int(eventually(lambda: pid_file.exists() and pid_file.read_text()))
    for scan in (random_scan(), random_scan(steps=["flip"])):
        farm.run(scan)
    assert psutil.pid_exists(pid) and farm.status(hanging)["state"] == "reconstructing"
    assert farm.ask("POST", f"{scan_path(hanging.name)}/cancel").ok
    eventually(lambda: not psutil.pid_exists(pid), patience_s=90)


@pytest.mark.parametrize("other", [{"EXAMPLES_VERSION": "2"}, {"EXAMPLES_SKEW": "1e-3"}, {"PYTHONPATH": ""}], ids=str)
def test_a_worker_with_other_steps_gets_none_of_the_rows(installed, start_farm, other):
    farm = start_farm(workers=1)
    farm.open(scan := random_scan(steps=["scale_projection"]))
    farm.kill("worker-0")
    farm.restart("worker-0", **other)
    farm.run(random_scan())
    farm.send(scan, scan.slots)
    eventually(lambda: "for the steps scale_projection 1.0" in str(farm.status(scan)))
    assert farm.status(scan)["final_slices"] == 0
    farm.kill("worker-0")
    farm.restart("worker-0")
    farm.check(scan)


def test_a_step_that_is_too_slow_for_the_deadline_is_refused(installed, farm_of_one):
    def declared(seconds):
        settings = random_scan(rows=16, angles=2000, steps=[f"slow:seconds={seconds}"]).settings
        return farm_of_one.ask("PUT", f"{scan_path('tests/slow')}?dry_run=true", json=settings)

    assert problem_code(declared(0.5), 429) == "overloaded"
    assert farm_of_one.ask("PUT", "/v1/scans/tests/slow?dry_run=true", json=random_scan(steps=["shade"]).settings).ok


@pytest.fixture
def farm_of_one(installed, start_farm):
    return start_farm(workers=1)


def test_a_series_has_its_steps_in_every_volume(installed, farm_of_one):
    whole = random_scan(angles=24, steps=["blur_rows", "flip"], ring_method="sorting")
    series = {"angles_deg": [], "angle_start_deg": 0, "angle_step_deg": 15, "max_projections": 24, "window": 12}
    farm_of_one.open(scan := Scan(whole.name, whole.settings | series, whole.frames))
    farm_of_one.send(scan, scan.slots)
    farm_of_one.wait(scan)
    second = {"angles_deg": [180.0 + 15 * k for k in range(12)]}
    alone = Scan("", whole.settings | second, whole.frames | {"projections": whole.frames["projections"][12:]})
    with Client.from_file(farm_of_one.file) as client:
        assert client.volume(f"{scan.name}/volumes/1").tobytes() == alone.reference.tobytes()


def test_shifts_and_a_lens_give_the_slices_and_the_report_of_one_machine(start_farm, tmp_path, monkeypatch):
    farm, flags = start_farm(workers=2), ("--shifts", "shifts.txt", "--distortion", "lens.txt", "--remove-rings")
    monkeypatch.setenv("SLICEFARM_CLUSTER", str(farm.file))
    monkeypatch.chdir(tmp_path)
    scan = Blobs(SHIFTS, LENS)
    scan.settings = replace(scan.settings, center=None)
    write_dxchange(scan, Path("scan.h5"))
    np.savetxt("shifts.txt", SHIFTS)
    factors = (f"factor{power} = {factor}" for power, factor in enumerate(LENS.factors))
    Path("lens.txt").write_text("\n".join([f"xcenter = {LENS.xcenter}", f"ycenter = {LENS.ycenter}", *factors]))
    succeeds("reconstruct", "scan.h5", "--out", "alone.npy", *flags)
    succeeds("submit", "scan.h5", "--scan", "g/live", *flags)
    succeeds("submit", "scan.h5", "--scan", "g/plain", "--trust-angles")
    succeeds("rerun", "g/plain", "later", "--rows", "30:33", *flags)
    succeeds("export", "g/live", "slices.h5")
    succeeds("export", "g/live", "frames.h5", "--frames")
    succeeds("reconstruct", "frames.h5", "--out", "again.npy")
    alone, report = np.load("alone.npy"), json.loads(Path("alone.recipe.json").read_text())["report"]
    with Client.from_file(farm.file) as client:
        assert client.volume("g/live").tobytes() == alone.tobytes() == np.load("again.npy").tobytes()
        assert client.volume("g/later").tobytes() == alone[30:33].tobytes()
        assert (client.report("g/live").center, client.report("g/live").findings) == (report["center"], [])
        assert client.report("g/live").move_x_px == pytest.approx(report["move_x_px"], abs=0.5)


def test_a_helix_in_tomoscans_file_gives_the_slices_of_one_machine(start_farm, tmp_path, monkeypatch):
    farm, scan = start_farm(workers=2), Helical()
    monkeypatch.setenv("SLICEFARM_CLUSTER", str(farm.file))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.chdir(tmp_path)
    Path("scans").mkdir()
    with h5py.File("scans/rock.h5", "w") as file:
        for name, kind in [("data", "projections"), ("data_white", "flats"), ("data_dark", "darks")]:
            file[f"exchange/{name}"] = scan.frames[kind]
        file["exchange/theta"], file["process/acquisition/scan_type"] = scan.settings.angles_deg, [b"Helical"]
        file["process/acquisition/pixels_y_per_360_deg"] = [20.0]
    succeeds("reconstruct", "scans/rock.h5", "--out", "alone.npy")
    succeeds("submit", "scans/rock.h5", "--scan", "g/live")
    succeeds("watch", "scans", "--group", "g", "--once")
    succeeds("rerun", "g/live", "later", "--rows", "30:33")
    succeeds("sweep", "g/live", "--vary", "helical_rows_per_turn=-20,-19")
    succeeds("export", "g/live", "slices.h5")
    succeeds("export", "g/live", "frames.h5", "--frames")
    succeeds("reconstruct", "frames.h5", "--out", "again.npy")
    alone, recipe = np.load("alone.npy"), json.loads(Path("alone.recipe.json").read_text())
    assert (len(alone), recipe["helical_first_row"], recipe["settings"]["helical_rows_per_turn"]) == (44, 10, -20)
    with Client.from_file(farm.file) as client:
        assert client.volume("g/live").tobytes() == alone.tobytes() == np.load("again.npy").tobytes()
        assert client.volume("g/rock").tobytes() == alone.tobytes()
        assert client.volume("g/later").tobytes() == alone[30:33].tobytes()
        assert client.recipe("g/later").helical_first_row == 40


def test_a_scan_with_corrections_has_previews_before_it_can_be_summed(installed, farm_of_one):
    shifts = [[k % 3, -k % 2] for k in range(12)]
    farm_of_one.open(scan := random_scan(rows=24, shifts_px=shifts, remove_rings=True, steps=["blur_rows"]))
    farm_of_one.send(scan, scan.slots[:-1])
    with Client.from_file(farm_of_one.file) as client:
        eventually(lambda: farm_of_one.ask("GET", f"{scan_path(scan.name)}/previews/9").ok)
        assert client.preview(scan.name, 9).image.any()


def test_watch_sends_a_file_with_steps_once(installed, farm_of_one, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    (folder := tmp_path / "scans").mkdir()
    write_dxchange(Held(), folder / "rock.h5")
    succeeds("reconstruct", folder / "rock.h5", "--out", tmp_path / "alone.npy", "--step", "flip")
    for _ in range(2):
        succeeds("watch", folder, "--group", "g", "--once", "--step", "flip", "--cluster", farm_of_one.file)
    with Client.from_file(farm_of_one.file) as client:
        assert client.volume("g/rock").tobytes() == np.load(tmp_path / "alone.npy").tobytes()


def test_a_request_s_odd_steps_are_refused_or_cleaned_at_the_door(installed, farm_of_one):
    farm, installed = farm_of_one, {"version": "1", "stage": "slice", "margin_rows": 0, "sizes": [1, 1, 2**64]}
    farm.run(scan := random_scan())
    deep = {"name": "flip", "values": {"x": json.loads("[" * 600 + "]" * 600)}}
    for path, body in (("tests/odd", scan.settings), (f"{scan.name}/reruns/odd", {})):
        for step in (deep, "flip:" + "a." * 200_000 + "a=1"):
            assert problem_code(farm.ask("PUT", f"/v1/scans/{path}", json=body | {"steps": [step]}), 422) == "invalid"
    rerun(farm, scan, "flipped", steps=[{"name": "flip", "installed": installed}])
    farm.check(flipped := as_if_sent(scan, "flipped", steps=["flip"]))
    assert recipe(farm, flipped)["origin"]["asked"]["steps"] == [{"name": "flip"}]


def test_a_token_that_is_revoked_during_a_trial_declares_nothing(installed, farm_of_one, tmp_path):
    farm, gate = farm_of_one, tmp_path / "gate"
    token = farm.ask("PUT", "/v1/tokens/g/t1", json={}).json()["token"]
    settings = random_scan(steps=[f'gated:gate="{gate}"']).settings
    with ThreadPoolExecutor(1) as pool:
        headers = {"Authorization": f"Bearer {token}"}
        sent = pool.submit(farm.ask, "PUT", "/v1/scans/g/late", json=settings, headers=headers)
        eventually(gate.exists)
        assert farm.ask("DELETE", "/v1/tokens/g/t1").ok
        gate.write_text("open")
        assert sent.result().status_code == 401
    assert farm.ask("GET", "/v1/scans/g/late").status_code == 404


def test_a_user_s_text_reaches_the_terminal_without_its_codes(installed, farm_of_one, monkeypatch):
    farm, title = farm_of_one, "\x1b]0;title\x07"
    monkeypatch.setenv("SLICEFARM_CLUSTER", str(farm.file))
    assert farm.ask("PUT", f"/v1/scans/g/{quote(title, safe='')}", json={}).status_code == 422
    farm.open(scan := random_scan(steps=[{"name": "quoting", "values": {"text": title}}]))
    farm.send(scan, scan.slots)
    farm.wait(scan, "failed")
    for shown in (slicefarm("scans").stdout, refusal("rerun", scan.name, "again")):
        assert ascii(title)[1:-1] in shown and "\x1b" not in shown


def test_a_scan_waits_for_its_step_s_code_if_that_is_replaced_and_no_process_has_it(installed, farm_of_one):
    farm, file = farm_of_one, installed / "step_examples.py"
    old = file.read_text()
    farm.open(scan := random_scan(steps=["flip"]))
    file.write_text(f"{old}\n# Changed.\n")
    for child in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            if "host.py" in " ".join(child.cmdline()):
                child.kill()
    farm.send(scan, scan.slots)
    eventually(lambda: "for the steps flip 1.0" in str(farm.status(scan)))
    assert (farm.status(scan)["state"], farm.status(scan)["final_slices"]) == ("reconstructing", 0)
    file.write_text(old)
    farm.check(scan)
