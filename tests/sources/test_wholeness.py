"""A range of angles is not spread over a part of a scan, or over two."""

import numpy as np
import pytest
import tifffile

from slicefarm.model.errors import Problem
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
from tests.sources.scan_files import Read, tiffs, write_hdf5

RANGE = {"angle_range": (0, 178.5), "flat_value": 30000}
FRAMES = SyntheticScan(synthetic_settings(4, 64, 120, 1, 1, 100, 60), 0).read_band("projections", range(120), range(4))


@pytest.mark.parametrize("cuts", [(50, 100), (40, 80)])
@pytest.mark.parametrize(
    "names",
    [
        ("rock_1", "rock_2", "rock_3"),
        ("rock9", "rock10", "rock11"),
        ("rock", "rock_1", "rock_2"),
        ("rock_a", "rock_b", "rock_c"),
        ("rockA.ome", "rockB.ome", "rockC.ome"),
        ("1_rock_120301", "2_rock_120355", "3_rock_120449"),
    ],
)
def test_no_part_of_a_split_stack_passes_for_the_scan(tmp_path, names, cuts):
    tiffs(tmp_path, "{}.tif", parts := np.split(FRAMES, cuts), names)
    for name, part in zip(names, parts, strict=True):
        with pytest.raises(Problem, match=f"--projections .* --planned {len(part)}"):
            Read(path := tmp_path / f"{name}.tif", **RANGE)
        with pytest.raises(Problem, match=f"has {len(part)} projections, but --planned is 120"):
            Read(path, planned=120, **RANGE)
        assert np.array_equal(Read(path, planned=len(part), **RANGE).projections, part)


def test_nor_does_one_that_is_named_as_a_part_and_lies_alone(tmp_path):
    tifffile.imwrite(stack := tmp_path / "rock-file002.tif", FRAMES[50:100])
    data = write_hdf5(tmp_path / "rock_data_000002.h5", {"entry/data/data": FRAMES[50:100]})
    for path, choices in (stack, {}), (tmp_path, {}), (data, {"projections": "/entry/data/data"}):
        with pytest.raises(Problem, match="--planned 50"):
            Read(path, **choices, **RANGE)


@pytest.mark.parametrize("second", [FRAMES, FRAMES[:30], FRAMES[:, ::-1, ::-1] // 2 + np.arange(64, dtype="u2") * 99])
@pytest.mark.parametrize("writer", ["described", "ome", "bare", "bare and packed", "joined"])
def test_two_stacks_in_one_file_do_not_pass_for_one_scan(tmp_path, writer, second):
    options = {"metadata": None, "compression": "zlib" if "packed" in writer else None} if "bare" in writer else {}
    with tifffile.TiffWriter(path := tmp_path / "rock.tif", ome=writer == "ome") as file:
        for stack in [np.concatenate([FRAMES, second])] if writer == "joined" else [FRAMES, second]:
            file.write(stack, **options)
    with pytest.raises(Problem, match=f"--planned {120 + len(second)}|--select position"):
        Read(path, **RANGE)


@pytest.mark.parametrize("ends", [(0, 178.5), (88.5, -90), (0, 357)])
@pytest.mark.parametrize("count", [95, 119])
def test_a_range_is_not_stretched_over_a_scan_that_stopped_early(tmp_path, ends, count):
    tiffs(tmp_path, "rock_{}.tif", FRAMES[:count])
    with pytest.raises(Problem, match=f"ends where 120 projections would.*--planned {count}"):
        Read(tmp_path, angle_range=ends, flat_value=30000)
    assert Read(tmp_path, angle_range=ends, flat_value=30000, planned=count).settings.angles == count


@pytest.mark.parametrize(("last", "count"), [(180, 95), (141, 95), (175, 26), (178.105, 95), (120, 50)])
def test_a_range_that_suits_its_projections_or_names_no_count_needs_no_flag(tmp_path, last, count):
    tiffs(tmp_path, "rock_{}.tif", FRAMES[:count])
    assert Read(tmp_path, angle_range=(0, last), flat_value=30000).settings.angles_deg[-1] == pytest.approx(last)


def test_a_range_is_that_of_the_whole_file_although_one_turn_is_cut_from_it(tmp_path, monkeypatch):
    monkeypatch.setattr("slicefarm.sources.files.assembly.LONG_FILE", 100)
    path = write_hdf5(tmp_path / "rock.h5", {"frames": np.tile(FRAMES, (4, 1, 1))})
    flags = {"projections": "/frames", "flat_value": 30000, "turn": 1}
    assert Read(path, angle_range=(0, 718.5), **flags).settings.angles_deg[0] == 360
    with pytest.raises(Problem, match="ends where 600 projections would"):
        Read(path, angle_range=(0, 898.5), **flags)


def test_a_range_that_fits_the_count_shows_that_a_numbered_file_is_whole(tmp_path):
    paths = [write_hdf5(tmp_path / f"rock_{k:06}.h5", {"entry/data/data": FRAMES}) for k in range(2)]
    assert np.array_equal(Read(paths[1], projections="/entry/data/data", **RANGE).projections, FRAMES)
    with pytest.raises(Problem, match="one part of a split scan"):
        Read(paths[1], projections="/entry/data/data", angle_range=(0, 180), flat_value=30000)


def test_a_scan_that_was_appended_in_blocks_needs_only_its_count(tmp_path):
    for block in np.split(FRAMES, 4):
        tifffile.imwrite(path := tmp_path / "rock.tif", block, append=True)
    assert np.array_equal(Read(path, planned=120, **RANGE).projections, FRAMES)


def test_ordinary_stacks_need_no_count(tmp_path):
    troubled = FRAMES.copy()
    troubled[20], troubled[40:55], troubled[80:] = 30000, 100, FRAMES[80:] * 0.7  # A flat, no beam, and a weaker one.
    for frame in troubled:
        tifffile.imwrite(path := tmp_path / "rock_2.tif", frame, append=True)
    tifffile.imwrite(tmp_path / "rock_1.tif", FRAMES[:20])  # A trial is too short to be the part before.
    tifffile.imwrite(flats := tmp_path / "rock_3.tif", np.full((5, 4, 64), 30000, "u2"))
    tifffile.imwrite(tmp_path / "oak_3.tif", FRAMES)
    assert np.array_equal(Read(path, angle_range=(0, 178.5), flats=f"{flats}*").projections, troubled)
