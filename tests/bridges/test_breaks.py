"""Nothing is lent across a broken connection, and nothing that it may have hidden is called whole."""

import signal
import socket

import pytest

from slicefarm.bridges.assembly import Assembly, Frame
from slicefarm.bridges.dectris.memory import Memory, SeriesOptions
from slicefarm.bridges.dectris.messages import Image, Start
from slicefarm.bridges.dectris.series import Sorter
from tests.bridges.beamline import ANGLES, Beamline, projections
from tests.bridges.rig import CENTER, new_scan
from tests.bridges.test_dectris_bridge import HANDSHAKE, series
from tests.bridges.test_pva_bridge import PLAN, Shooter, connect, searches_only_loopback
from tests.bridges.test_series import MOVING, SHAPE

__all__ = ["searches_only_loopback"]


def losses(assembly):
    return [remark.text for remark in assembly.remarks if remark.is_loss]


def test_a_break_takes_its_place_behind_the_images_that_were_queued(farm, bridges):
    messages = series(1, new_scan(48).frames["projections"], step=15.0)[:14]
    flags = "--center", CENTER, "--window", 12, "--flat-value", 41000, "--silence-s", 1, "--scans", 1
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(60)
        bridge = bridges.start(farm, "dectris", f"127.0.0.1:{server.getsockname()[1]}", *flags)
        with server.accept()[0] as peer:
            peer.sendall(HANDSHAKE)
            bridge.says("Connected to")
            bridge.process.send_signal(signal.SIGSTOP)
            peer.sendall(b"".join(b"\x02" + len(message).to_bytes(8) + message for message in messages))
            peer.shutdown(socket.SHUT_WR)
            bridge.process.send_signal(signal.SIGCONT)
            bridge.exits(3)
    assert "any projections from 13 on are lost" in bridge.log


@pytest.mark.parametrize(
    ("away", "next_id", "listed"),
    [
        ("cut off", 3, None),
        ("cut off", 5, "Series 3-4 never came"),
        ("cut off", 1, "just before series 1"),
        ("cut off", None, "Nothing has come since"),
        ("killed", 4, "Series 3 never came"),
        ("stopped", 5, None),
    ],
)
def test_dectris_series_that_may_have_been_missed_are_a_loss(away, next_id, listed):
    sorter = Sorter(assembly := Assembly("g/s"), SeriesOptions(), memory := Memory())
    sorter.started(Start(series_id=2, number_of_images=0), "")
    sorter.ended()
    if away == "stopped":
        sorter.stop()
    if away == "cut off":
        sorter.was_cut_off()
    else:
        (sorter := Sorter(assembly, SeriesOptions(), memory)).was_away()
    if next_id:
        sorter.started(Start(series_id=next_id, number_of_images=0), "")
    sorter.stop()
    assert [listed in text for text in losses(assembly)] == [True] * bool(listed)


@pytest.mark.parametrize("marker", [None, "projections"])
def test_a_dectris_series_whose_end_never_came_is_not_whole(marker):
    sorter = Sorter(assembly := Assembly("g/s", {"window": 4}), SeriesOptions(), Memory())
    sorter.started(Start(series_id=1, number_of_images=20, goniometer=MOVING), "")
    for index in range(9):
        sorter.image(Image(series_id=1, image_id=index, marker=marker), Frame(index, index, SHAPE), "")
    sorter.started(Start(series_id=2, number_of_images=0), "")
    assert assembly.scans[0].ended and assembly.scans[0].may_lack_its_last


@pytest.mark.parametrize("end", ["done", "live view", "silence", "stopped", "cut off", "reconnected", "a gap"])
def test_a_pvaccess_series_is_whole_only_if_its_end_was_seen(end):
    beamline = Beamline()
    beamline.assembly.chosen = {"window": 4}
    beamline.scan(projections(6) if end == "a gap" else (), abort_at=7)
    if end != "stopped":
        beamline.says(running=False)
    if end in ("silence", "cut off"):
        beamline.sequencer.gave_up_waiting(is_cut_off=end == "cut off")
    elif end in ("live view", "reconnected", "a gap"):
        beamline.start_camera(mode=2)
        beamline.frames([0], "live", reconnected=end == "reconnected")
    beamline.sequencer.stop(beamline.plan)
    assert beamline.assembly.scans[0].may_lack_its_last == (end not in ("done", "live view", "silence"))


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_pvaccess_bridge_that_misses_the_end_of_a_series_says_so(farm, bridges, start_camera, is_cut_off):
    shooter = Shooter(camera := start_camera())
    bridge = connect(bridges, farm, camera, *PLAN, "--angles", 1000, "--window", 12)
    shooter.scan(new_scan(14))
    bridge.says("Began")
    if is_cut_off:
        camera.close()
        bridge.says("Lost camera:")
    bridge.stops(3)
    assert "The bridge was away at its end" in bridge.log and ("Nothing has come since" in bridge.log) == is_cut_off


@pytest.mark.parametrize("restart_at", [None, 0, 1])
@pytest.mark.parametrize("missed", [3, ANGLES])
def test_without_tomoscan_darks_from_before_a_missed_scan_go_to_no_later_one(restart_at, missed):
    beamline = Beamline(tomoscan=False, restart_at=restart_at)
    beamline.scan(projections(*range(ANGLES)), abort_at=missed)
    beamline.start_camera("darks", 2)
    beamline.frames(range(2), 1, lost=[("darks", 0), ("darks", 1)])
    beamline.start_camera("flats", 3)
    beamline.frames(range(3), 1, lost=[("flats", 0), ("flats", 1)], reconnected=True)
    beamline.start_camera("projections", ANGLES)
    beamline.frames(range(ANGLES), 1)
    assert beamline.stop() == {1: []} and beamline.aside == [0] * 5 and beamline.assembly.scans[0].has_lost_darks


def test_flats_and_darks_outlast_a_break_in_which_the_ids_show_that_nothing_was_taken():
    beamline = Beamline(tomoscan=False)
    beamline.scan(abort_at=0)
    beamline.frames([0], 0, reconnected=True)
    beamline.frames(range(1, ANGLES), 0)
    assert beamline.stop() == {0: []} and not beamline.aside and not beamline.reports_loss


@pytest.mark.parametrize("came", [0, 1])
def test_without_tomoscan_a_scan_gets_no_closing_flats_from_beyond_a_break(came):
    beamline = Beamline("End", "None", tomoscan=False, restart_at=0)
    beamline.scan([("flats", index) for index in range(came, 3)])
    if not came:
        beamline.start_camera(mode=2)
        beamline.frames([0], "live", reconnected=True)
    beamline.start_camera("flats", 3)
    beamline.frames(range(2), 1, lost=[("flats", 0)] * came, reconnected=bool(came))
    assert beamline.stop() == {0: [("flats", index) for index in range(came, 3)]}


@pytest.mark.parametrize("comes_back", [False, True])
@pytest.mark.parametrize(("tomoscan", "runs"), [(True, 0), (True, 1), (False, 1)])
def test_a_whole_scan_that_may_have_been_missed_is_a_loss(tomoscan, runs, comes_back):
    beamline = Beamline(tomoscan=tomoscan, restart_at=0)
    beamline.scan()
    for running in [False, *[True, False] * runs]:
        beamline.says(running)
    if comes_back:
        beamline.start_camera(mode=2)
        beamline.frames([0], "live", reconnected=True)
    beamline.sequencer.stop(beamline.plan, is_cut_off=not comes_back)
    assert len(losses(beamline.assembly)) == runs
