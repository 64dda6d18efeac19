"""What files say about their sample and experiment."""

import h5py
import numpy as np
import pytest

from slicefarm.cli.flags import metadata_flag
from slicefarm.model.errors import Problem
from tests.sources.scan_files import KEYS, Read, dxchange, nxtomo, tiff_folder, write_hdf5

APS = {
    "measurement/sample/name": np.array([b"basalt 7"], "S256"),
    "measurement/sample/experiment/proposal": [b"0812"],
    "process/acquisition/start_date": [b"2026-03-01T10:00:00-0600"],
    "measurement/instrument/sample_motor_stack/setup/x": ([0.0], "mm"),
    "measurement/instrument/sample_motor_stack/setup/y": (np.float32([-1200.1]), "um"),
}
FOUND = {
    "sample": "basalt 7",
    "proposal": "0812",
    "start_time": "2026-03-01T10:00:00-0600",
    "stage_x_mm": 0,
    "stage_y_mm": -1.2001,
}


def test_dxchange_gives_its_own_and_the_users_keys_go_first(h5):
    assert Read(dxchange(h5, APS)).settings.metadata == FOUND | {"source_file": str(h5)}
    assert Read(h5, metadata={"sample": "chalk"}).settings.metadata["sample"] == "chalk"


def test_an_nxtomo_subentry_gives_its_entrys_too_and_where_the_sample_was_for_the_projections(h5):
    own = {"experiment_identifier": "mt1-1", "tomo/sample/name": "Zürich", "tomo/sample/x_translation": 2 + 9.0 * KEYS}
    write_hdf5(nxtomo(h5, "entry1/tomo"), {f"entry1/{name}": value for name, value in own.items()}, "a")
    assert Read(h5).settings.metadata == {"sample": "Zürich", "proposal": "mt1-1", "stage_x": 2, "source_file": str(h5)}


@pytest.mark.parametrize(
    "value",
    [b"\xff\xfe", "\U0001f600" * 9000, np.nan, 1e308, np.ones((3, 3)), h5py.Empty("f"), h5py.ExternalLink("a", "b")],
    ids=range(7),
)
def test_no_odd_field_gets_a_file_refused(h5, value):
    assert Read(dxchange(h5, dict.fromkeys(APS, value))).is_the_scan()


def test_a_folder_gives_its_path(tmp_path):
    settings = Read(tiff_folder(tmp_path)).settings
    assert settings.metadata == {"source_file": str(tmp_path)} and settings in {settings}


def test_the_flag_gives_text_or_json():
    assert metadata_flag(["proposal=0812", "note=a=b", "load:=[1, 2.5]"]) == {
        "proposal": "0812",
        "note": "a=b",
        "load": [1, 2.5],
    }
    for bad in "rock", "=rock", ":=1", "load:=heavy":
        with pytest.raises(Problem, match="--metadata"):
            metadata_flag([bad])
