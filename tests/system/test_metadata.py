"""A scan's metadata reaches its status, its re-runs and its exports."""

import json
import shutil

import h5py
import pytest

from slicefarm.client import Client
from slicefarm.export import export_frames, export_slices
from tests.sources.scan_files import Read, dxchange
from tests.sources.test_metadata import APS, FOUND
from tests.system.commands import refusal, slicefarm, succeeds
from tests.system.farm import scan_path
from tests.system.scans import random_scan


def test_a_files_metadata_reaches_the_status_reruns_and_every_export(farm, tmp_path):
    file, scan = dxchange(tmp_path / "scan.h5", APS), random_scan().name
    flags = ["--cluster", farm.file, "--scan", scan, "--center", 3, "--trust-angles", "--metadata"]
    succeeds("submit", file, *flags, "load_n:=250")
    copy = shutil.copy(file, tmp_path / "copy.h5")
    succeeds("submit", copy, *flags, "load_n:=250")
    assert "other settings" in refusal("submit", copy, *flags, "load_n:=300")
    succeeds("rerun", scan, again := f"{scan}-again", "--cluster", farm.file, "--metadata", "sample=chalk")
    assert "sample: chalk" in slicefarm("status", again, "--cluster", farm.file).stdout

    expected = FOUND | {"load_n": 250, "source_file": str(file)}
    with Client.from_file(farm.file) as client:
        assert client.status(scan).metadata == expected
        for name in "a.npy", "a.h5", "a.zarr", "tiffs":
            export_slices(client, again, tmp_path / name)
        export_frames(client, again, tmp_path / "frames.h5")
    records = [json.loads((tmp_path / name).read_text()) for name in ("a.npy.json", "tiffs/recipe/slicefarm.json")]
    records.append(json.loads((tmp_path / "a.zarr/.zattrs").read_text())["slicefarm"])
    for name in "a.h5", "frames.h5":
        with h5py.File(tmp_path / name) as exported:
            records.append(json.loads(exported["process/export/record"][()]))
    assert [record["scan"] for record in records] == [expected | {"sample": "chalk"}] * 5
    assert Read(tmp_path / "frames.h5").settings.metadata == records[0]["scan"]


def test_any_json_object_up_to_the_limit_is_kept_and_changes_no_slice(farm):
    metadata = {"a": [1, 2.5, None, True, {"\0": "é"}], "ns": 2**63 - 1, "pad": ""}
    metadata["pad"] = "x" * (8192 - len(json.dumps(metadata, separators=(",", ":"), ensure_ascii=False).encode()))
    farm.run(scan := random_scan(metadata=metadata))
    assert farm.ask("GET", scan_path(scan.name)).json()["metadata"] == metadata
    assert farm.ask("PUT", scan_path(scan.name), json=scan.settings).status_code == 200
    assert farm.ask("PUT", scan_path(scan.name) + "/reruns/more", json={"metadata": {"b": 1}}).status_code == 422


@pytest.mark.parametrize(
    "metadata", ["rock", [1], {"a": "x" * 8185}, {"a": 2**64}, {"a": [[[[[[[[1]]]]]]]]}], ids=range(5)
)
def test_other_metadata_is_refused_by_name(farm, metadata):
    scan = random_scan()
    answer = farm.ask("PUT", scan_path(scan.name), json=scan.settings | {"metadata": metadata})
    assert answer.status_code == 422 and "metadata" in answer.json()["detail"]
