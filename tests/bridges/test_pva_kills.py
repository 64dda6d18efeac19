"""A projection that waits for tomoscan's word has its place in its own file, if that place is certain."""

import signal

import pytest
from msgspec.structs import replace

from benchmarks.live_detectors import LOCATIONS, nt_array
from slicefarm.bridges import frame_files
from slicefarm.bridges.assembly import Frame, Geometry
from slicefarm.bridges.pixels import Label
from slicefarm.bridges.pva.order import Arrival
from slicefarm.bridges.spool import open_spool
from tests.bridges.beamline import ALL, MODE, Beamline
from tests.bridges.rig import new_scan
from tests.bridges.test_order import FLY, unheard
from tests.bridges.test_pva_bridge import PLAN, connect, searches_only_loopback
from tests.bridges.test_spool import FRAME
from tests.waiting import eventually

__all__ = ["searches_only_loopback"]
KILLED_ONCE_WRITTEN = """
import asyncio, os
from slicefarm.bridges import buffer, spool, uploader

async def save_until_declared(self, save=spool.Spool.save):
    return os.path.exists({declared!r}) or await save(self)

def write_file(file, *arguments, write=buffer.write_file, written=set()):
    write(file, *arguments)
    written.add(file.name)
    if len(written) == {frames}:
        os.kill(os.getpid(), 9)

spool.Spool.save, buffer.write_file = save_until_declared, write_file
spool.Spool.keep_drafting = uploader.Uploader._send = lambda *_: asyncio.sleep(600)
"""


def test_a_killed_bridge_places_every_projection_that_it_had_written(farm, bridges, start_camera, tmp_path):
    """It has sent nothing, and its state is as old as the scan's declaration."""
    declared, scan, posts = tmp_path / "declared", new_scan(), []
    (tmp_path / "sitecustomize.py").write_text(KILLED_ONCE_WRITTEN.format(declared=str(declared), frames=14))
    camera = start_camera()
    camera.environment = camera.environment | {"PYTHONPATH": str(tmp_path)}
    bridge = connect(bridges, farm, camera, *PLAN)
    for kind, frames in scan.frames.items():
        for count, frame in enumerate(frames, 1):
            value = nt_array(frame, HDF5FrameLocation=LOCATIONS[kind], ImageMode=1, NumImagesCounter=count)
            posts.append((value, len(posts) + 1, 1000 + len(posts) / 100))
    for post in posts[:7]:
        camera.post(*post)
    bridge.name(scan)
    declared.touch()
    for post in posts[7:14]:
        camera.post(*post)
    bridge.exits(-signal.SIGKILL)
    (successor := bridges.start(farm, "deliver")).exits(3)
    assert "These never came: projections 10-11." in successor.log
    eventually(lambda: farm.status(scan)["saved_frames"] == 14)
    assert not list(bridges.spool.glob("*/*"))


def foreseen(index, steps, attributes=ALL, window=None, **changes):
    """After 30 projections."""
    shots = unheard(beamline := Beamline("None", "None", attributes, variables=FLY))
    beamline.assembly.chosen = {"window": window}
    for shot in shots[:30]:
        beamline.sequencer.take(shot)
    new = Arrival(shots[index].frame, shots[index].marks, shots[index].stamp_s, 0, 0, "", False)
    return beamline.sequencer.sure_place(new._replace(**changes), steps)


def test_a_projection_that_carries_on_a_proved_acquisition_has_its_place():
    assert foreseen(36, 7) == foreseen(36, 7, window=50) == (1, 36)


@pytest.mark.parametrize(
    ("index", "steps", "changes"),
    [
        (36, 6, {}),
        (99, 70, {}),
        (36, 7, {"reconnected": True}),
        (36, 7, {"stamp_s": 1e6}),
        (36, 7, {"stamp_s": 1e6, "window": 50}),
        (36, 7, {"attributes": MODE}),
    ],
    ids=["after a gap", "the last", "after a break", "after a lag", "after a lag in a series", "with no counter"],
)
def test_any_doubt_leaves_a_frame_without_one(index, steps, changes):
    assert foreseen(index, steps, **changes) is None


@pytest.mark.parametrize("are_known", [False, True])
async def test_a_start_gives_spooled_projections_the_places_that_their_files_name(tmp_path, are_known):
    with open_spool(tmp_path, 10**6) as opened:
        opened.state.assembly.begin("1", "", FRAME.shape, Geometry(angles_deg=(0, 60, 120)), {})
        for serial, place in enumerate([(1, 1), None, (2, 0)], 1):
            frame_files.write_file(tmp_path / f"frames/{serial}", replace(FRAME, label=Label(serial, place=place)))
        opened.protocol_memory = lambda: (b"", [Frame(serial, serial, FRAME.shape) for serial in (1, 2, 3)] * are_known)
        await opened.save()
    with open_spool(tmp_path, 10**6) as opened:
        opened.sort_out_strays()
        assert opened.state.assembly.open.unsaved() == [("projections", 1, 1)]
        assert [aside.serial for aside in opened.state.assembly.aside] == [2, 3]
