"""Reconstructing saved frames again, finding the centre, and reusing what an earlier scan has."""

import dataclasses
import io
import os

import msgspec
import numpy as np
import pytest

from slicefarm import Client, Problem, Rerun, Reuse, ScanSettings, engine
from slicefarm.blobs.pictures import reduced
from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
from tests.system.commands import slicefarm
from tests.system.farm import problem_code, scan_path
from tests.system.scans import Scan, random_scan
from tests.waiting import eventually


def rerun(farm, scan, suffix="again", **asked):
    return farm.ask("PUT", f"{scan_path(scan.name)}/reruns/{scan.name.partition('/')[2]}-{suffix}", json=asked)


def as_if_sent(scan, suffix="again", rows=slice(None), frames=None, **settings):
    """The scan of its own that a re-run must equal."""
    frames = {kind: pixels[:, rows] for kind, pixels in (frames or scan.frames).items()}
    shape = {"rows": frames["projections"].shape[1]}
    return Scan(f"{scan.name}-{suffix}", scan.settings | shape | settings, frames)


def sample(center, turn_deg=180):
    settings = synthetic_settings(40, 96, 120, 3, 2, fps=100, deadline_s=60)
    angles_deg = tuple(np.linspace(0, turn_deg, 120, endpoint=False).tolist())
    source = SyntheticScan(msgspec.structs.replace(settings, center=center, angles_deg=angles_deg), seed=5)
    frames = {kind: source.read_band(kind, range(settings.count(kind)), range(40)) for kind in FRAME_KINDS}
    return Scan(random_scan().name, msgspec.to_builtins(source.settings) | {"center": None}, frames)


def test_a_rerun_has_the_bytes_of_its_own_settings_and_the_first_never_changes(farm):
    farm.run(scan := random_scan(rows=37, angles=40))
    first = farm.publications(scan)
    changes = {"center": 9.25, "filter": "hann", "remove_rings": True}
    assert rerun(farm, scan, **changes, row_range=[5, 36]).status_code == 201
    farm.check(again := as_if_sent(scan, rows=slice(5, 36), **changes))
    farm.check(scan)
    assert farm.publications(scan) == first

    assert rerun(farm, scan, **changes, row_range=[5, 36]).status_code == 200
    assert problem_code(rerun(farm, scan, center=3), 409) == "conflict"
    assert problem_code(farm.declare(again), 409) == "conflict"
    assert farm.status(again)["rerun_of"] == scan.name
    assert farm.ask("DELETE", scan_path(scan.name)).status_code == 200
    farm.check(again)


def test_deleting_an_original_names_its_reruns_which_then_claim_no_frames(farm):
    farm.run(scan := random_scan())
    rerun(farm, scan, center=7)
    farm.check(again := as_if_sent(scan, center=7))
    assert farm.status(again)["saved_frames"] == len(scan.slots)

    keyboard, terminal = os.openpty()
    os.write(keyboard, b"y\n")
    asked = slicefarm("delete", scan.name, "--cluster", farm.file, stdin=terminal)
    os.close(keyboard), os.close(terminal)
    assert (asked.returncode, again.name in asked.stderr) == (0, True)
    (listed,) = farm.get(f"/v1/scans?match={again.name}").json()["scans"]
    for status in (farm.status(again), listed):
        assert (status["state"], status["saved_frames"]) == ("complete", 0)
        assert f"deleted with {scan.name!r}" in status["warnings"][-1]
    assert f"0 of {len(scan.slots)} saved" in slicefarm("status", again.name, "--cluster", farm.file).stdout


def test_each_slice_of_a_sweep_is_that_row_at_one_centre(farm):
    farm.run(scan := random_scan(rows=11))
    centers = np.arange(6, 16, 0.5).tolist()
    assert rerun(farm, scan, sweep={"row": 9, "centers": centers}).status_code == 201
    farm.wait(swept := as_if_sent(scan))
    for index, center in enumerate(centers):
        assert farm.slice(swept.name, index).tobytes() == as_if_sent(scan, center=center).reference[9].tobytes()


def test_a_scan_that_lost_frames_is_rerun_from_the_rest_and_marked(farm):
    farm.open(scan := random_scan())
    lost = [("flats", 0), ("projections", 0), ("projections", 7)]
    farm.send(scan, [slot for slot in scan.slots if slot not in lost])
    assert problem_code(rerun(farm, scan, incomplete=True), 409) == "frames_missing"
    farm.ask("POST", f"{scan_path(scan.name)}/cancel")
    assert problem_code(rerun(farm, scan), 409) == "frames_missing"
    assert rerun(farm, scan, incomplete=True).json()["incomplete"]

    kept = {"flats": scan.frames["flats"][1:], "projections": np.delete(scan.frames["projections"], [0, 7], axis=0)}
    angles_deg = np.delete(scan.settings["angles_deg"], [0, 7]).tolist()
    farm.check(again := as_if_sent(scan, frames=scan.frames | kept, flats=1, angles_deg=angles_deg))
    recipe = farm.get(f"{scan_path(again.name)}/recipe").json()
    assert recipe["origin"]["missing_frames"] == {"flats": [0], "projections": [0, 7]}
    assert "INCOMPLETE" in recipe["warnings"][0]
    assert farm.status(scan)["final_slices"] == 0


@pytest.mark.parametrize(
    "asked",
    [
        {"row_range": [3, 3]},
        {"row_range": [0, 11]},
        {"center": 24},
        {"centre": 5},
        {"sweep": {"row": 10, "centers": [5]}},
        {"sweep": {"row": 0, "centers": []}},
        {"sweep": {"row": 0, "centers": [-1, 5, 6]}},
        {"sweep": {"row": 0, "centers": [5]}, "center": 5},
    ],
)
def test_a_wrong_rerun_creates_nothing(farm, asked):
    farm.run(scan := random_scan())
    assert problem_code(rerun(farm, scan, **asked), 422) == "invalid"
    assert farm.ask("GET", scan_path(f"{scan.name}-again")).status_code == 404


def test_the_cluster_finds_the_centre_that_one_machine_finds(farm):
    farm.open(scan := sample(center=43.25))
    farm.send(scan, scan.slots)
    farm.wait(scan)
    settings = msgspec.convert(scan.settings, ScanSettings)
    found = engine.find_center(settings, lambda kind, some, rows: scan.frames[kind][list(some), rows.start : rows.stop])
    assert abs(found.center - 43.25) < 0.5
    recipe = farm.get(f"{scan_path(scan.name)}/recipe").json()
    assert recipe["settings"]["center"] == recipe["search"]["center"] == found.center
    assert farm.declare(scan).status_code == 200
    farm.check(dataclasses.replace(scan, settings=scan.settings | {"center": found.center}))


def test_a_rerun_of_a_rerun_keeps_the_centre_that_that_one_found(farm):
    farm.open(scan := sample(center=43.25))
    farm.send(scan, [slot for slot in scan.slots if slot != ("projections", 100)])
    farm.ask("POST", f"{scan_path(scan.name)}/cancel")
    with Client.from_file(farm.file) as client:
        client.rerun(scan.name, (first := f"{scan.name}-1").partition("/")[2], Rerun(incomplete=True))
        client.wait(first)
        client.rerun(first, (second := f"{scan.name}-2").partition("/")[2], Rerun(pick_projections=tuple(range(70))))
        client.wait(second)
        client.rerun(second, (swept := f"{scan.name}-3").partition("/")[2], Rerun(sweep=Sweep(row=0, centers=(40, 41))))
        client.rerun(swept, (ended := f"{scan.name}-4").partition("/")[2], Rerun(row_range=(0, 1)))
        client.wait(ended)
        found, *kept = map(client.recipe, (first, second, ended))
    assert [(one.settings.center, one.search) for one in kept] == [(found.search.center, None)] * 2


def test_a_half_acquisition_with_no_overlap_is_refused_by_name_whether_the_centre_is_given_or_searched_for(farm):
    scan = sample(center=0, turn_deg=360)
    assert problem_code(farm.declare(as_if_sent(scan, center=0)), 422) == "offset_axis"
    farm.open(scan)
    farm.send(scan, scan.slots)
    farm.wait(scan, "failed")
    status = farm.status(scan)
    assert status["final_slices"] == 0
    assert "half acquisition" in status["warnings"][0].lower()


def test_reused_flats_darks_and_centre_outlive_the_scan_that_they_came_from(farm):
    farm.run(earlier := random_scan(center=10.5))
    scan = random_scan(angles=15, flats=0, darks=0, flat_value=1, center=None)
    reuse = Reuse(center_from=earlier.name, flats_from=earlier.name, darks_from=earlier.name)
    with Client.from_file(farm.file) as client:
        with pytest.raises(Problem, match="10 x 24"):
            client.run(lambda inner: reuse.settings(inner, msgspec.convert(scan.settings | {"rows": 9}, ScanSettings)))
        settings = client.run(lambda inner: reuse.settings(inner, msgspec.convert(scan.settings, ScanSettings)))
        client.open(scan.name, settings)
        client.run(lambda inner: reuse.send_frames(inner, scan.name, settings))
        client.delete(earlier.name)
        for index, pixels in enumerate(scan.frames["projections"]):
            client.put_frame(scan.name, "projections", index, pixels)
        frames = earlier.frames | {"projections": scan.frames["projections"]}
        farm.check(Scan(scan.name, earlier.settings | {"angles_deg": scan.settings["angles_deg"]}, frames))
        assert f"The flats are those of {earlier.name}." in client.recipe(scan.name).warnings
        with pytest.raises(Problem, match="stays in its group"):
            client.rerun(scan.name, "others/stolen", Rerun())


def test_bad_pixels_and_no_beam_are_reported(farm):
    scan = random_scan()
    scan.frames["flats"][:] = scan.frames["darks"]
    farm.run(scan)
    assert any("beam" in warning for warning in farm.status(scan)["warnings"])
    assert farm.get(f"{scan_path(scan.name)}/recipe").json()["flaws"][0] == 10 * 24


def test_pictures_come_reduced(farm):
    farm.open(scan := random_scan(columns=64))
    farm.send(scan, scan.slots[:-1])

    def shape(path):
        reply = farm.ask("GET", scan_path(scan.name) + path)
        return np.load(io.BytesIO(reply.content)).shape if reply.status_code == 200 else None

    eventually(lambda: shape("/previews/3?size=16") == (16, 16))
    eventually(lambda: shape("/previews/3") == (64, 64))
    assert problem_code(farm.ask("GET", f"{scan_path(scan.name)}/projections/11"), 409) == "not_saved"
    farm.send(scan, scan.slots[-1:])
    farm.wait(scan)
    assert farm.slice(scan.name, "3?size=20").tobytes() == reduced(scan.reference[3], 20).tobytes()


def test_lists_show_the_newest_first_in_pages(farm):
    scans = [random_scan(f"listed/{name}") for name in ("Bone 1", "tooth", "bone 2", "gone")]
    for scan in scans:
        farm.run(scan)
    farm.ask("DELETE", scan_path("listed/gone"))
    too_much = random_scan("listed/huge").settings | {"rows": 8192, "columns": 8192, "deadline_s": 1}
    assert farm.ask("PUT", scan_path("listed/huge"), json=too_much).status_code == 429

    def names(query):
        page = farm.get(f"/v1/scans/listed?{query}").json()
        return [status["name"].removeprefix("listed/") for status in page["scans"]], page["more"]

    assert names("") == (["bone 2", "tooth", "Bone 1"], False)
    assert names("limit=1&skip=1") == (["tooth"], True)
    assert names("match=BONE") == (["bone 2", "Bone 1"], False)
    assert [refusal["name"] for refusal in farm.get("/v1/scans?match=listed/").json()["refusals"]] == ["listed/huge"]


def test_a_declaration_with_other_notes_is_another_scan(farm):
    farm.open(scan := random_scan(notes=["From series 7."], lost_frames=2))
    assert farm.status(scan)["incomplete"]
    scan.settings["notes"] = ["From series 8."]
    assert problem_code(farm.declare(scan), 409) == "conflict"


def test_a_rerun_of_a_rerun_starts_from_that_ones_settings_and_rows(farm):
    farm.run(scan := random_scan(rows=12))
    first = {"center": 9.25, "filter": "hann", "skip_projections": [2]}
    rerun(farm, scan, **first, row_range=[3, 9])
    farm.wait(again := as_if_sent(scan, rows=slice(3, 9), **first))
    assert [rerun(farm, again, "b", tolerance=0.01).status_code for _ in range(2)] == [201, 200]
    farm.check(as_if_sent(again, "b", tolerance=0.01))

    rerun(farm, again, "swept", sweep={"row": 10, "centers": [8, 11]})
    farm.wait(swept := as_if_sent(again, "swept"))
    rerun(farm, swept, "picked", center=11)
    farm.check(picked := as_if_sent(scan, "again-swept-picked", **first | {"center": 11}))
    assert farm.slice(swept.name, 1).tobytes() == picked.reference[10].tobytes()
    assert farm.status(picked)["rerun_of"] == scan.name

    farm.ask("DELETE", scan_path(scan.name))
    assert rerun(farm, again, "late").json()["code"] == "deleted"
    assert farm.declare(scan).status_code != 201  # So no other scan's frames can be taken for the original's.


def test_a_repeat_gets_the_first_answer_although_what_it_was_made_from_is_deleted(farm):
    farm.run(scan := random_scan())
    farm.run(lender := random_scan())
    steps = [(scan.name, "lent", {"flats_from": lender.name}), (f"{scan.name}-lent", "again", {"filter": "hann"})]

    def ask(step):
        parent, suffix, asked = step
        return farm.ask("PUT", f"{scan_path(parent)}/reruns/{scan.name[6:]}-{suffix}", json=asked).status_code

    for step in steps:
        assert ask(step) == 201
        farm.wait(Scan(f"{scan.name}-{step[1]}", scan.settings, scan.frames), "complete")
    assert farm.ask("DELETE", scan_path(lender.name)).ok
    assert [ask(step) for step in steps] == [200, 200]
    assert farm.ask("DELETE", scan_path(scan.name)).ok
    assert [ask(step) for step in steps] == [410, 200]


def test_an_overview_of_slices_that_are_out_of_reach_is_a_503(start_farm):
    farm = start_farm(stores=2)
    farm.run(scan := random_scan())
    for store in ("store-0", "store-1"):
        farm.kill(store)

    def status():
        return farm.http.get(f"{farm.endpoints[0]}{scan_path(scan.name)}/overview").status_code

    assert eventually(lambda: (code := status()) != 200 and code) == 503
