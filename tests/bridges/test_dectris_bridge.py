"""From a real ZeroMQ socket, through the command, to slices on a real cluster."""

import asyncio
import contextlib
import hashlib
import json
import resource
import signal
import socket
import time
from types import SimpleNamespace

import h5py
import numpy as np
import tifffile
import zmq
from aiohttp import web

from benchmarks.live_detectors import stream2_array, stream2_message
from slicefarm.blobs.chunks import unpack_chunk
from tests.bridges.rig import CENTER, START_DEG, new_scan, rerun_as_told
from tests.system.farm import scan_path
from tests.system.scans import Scan
from tests.waiting import eventually

RECORDED_SHA256 = "cf12323dbcdb88976a6e32f27a352d8a55b8561fc43409d87dab725dc98c0387"
HANDSHAKE = (
    b"\xff" + bytes(8) + b"\x7f\x03\x00NULL".ljust(55, b"\0") + b"\x04\x1a\x05READY\x0bSocket-Type\0\0\0\x04PUSH"
)


def series(series_id, frames, marker=None, codec="", step=0.0, **more):
    goniometer = {"chi": {"start": 30.0, "increment": 0.0}, "omega": {"start": START_DEG, "increment": step}}
    start = {"number_of_images": len(frames), "goniometer": goniometer, "user_data": marker, "frame_time": 0.01}
    images = (
        stream2_message("image", series_id, image_id=index, data={"threshold_1": stream2_array(frame, codec)})
        for index, frame in enumerate(frames)
    )
    return [stream2_message("start", series_id, **start, **more), *images, stream2_message("end", series_id)]


def projections(scan, series_id, codec=""):
    return series(series_id, scan.frames["projections"], None, codec, 180 / len(scan.frames["projections"]))


def messages(scan, first_id=1, codec=""):
    darks = series(first_id, scan.frames["darks"], "dark", codec)
    flats = series(first_id + 1, scan.frames["flats"], {"frame_type": "FlatField"}, codec)
    return darks + flats + projections(scan, first_id + 2, codec)


def send(dectris, some_messages):
    for message in some_messages:
        dectris.socket.send(message)


def saved_frames(farm, scan):
    return farm.status(scan)["saved_frames"]


def test_the_detectors_saturation_value_is_declared(farm, bridges, dectris):
    scan = new_scan(saturation_value=20000)
    bridge = bridges.connect(farm, "dectris", dectris.address, "--center", CENTER, "--scans", 1)
    send(dectris, series(1, scan.frames["darks"], "dark") + series(2, scan.frames["flats"], "flat"))
    send(dectris, series(3, scan.frames["projections"], step=15.0, saturation_value=20000))
    bridge.exits(0)
    bridge.name(scan)
    farm.check(scan)
    assert farm.get(f"{scan_path(scan.name)}/recipe").json()["settings"]["saturation_value"] == 20000


async def test_the_recorded_image_is_sent_intact(shared, fakes, bridges, dectris, tmp_path):
    """To stand-ins, since a cluster would need room for 300 GB of slices."""

    async def accept(request):
        answer = {"ingest": [store.url], "scans": [], "more": False, "refusals": []}
        return web.json_response(answer, status=201 if request.method == "PUT" else 200)

    async def hash_frame(request):
        if request.method != "PUT":  # A sender that has waited takes the store's pulse.
            return web.Response(status=404)
        assert request.headers["Content-Encoding"] == "bslz4"
        pixels = unpack_chunk(await request.content.read(), 4362 * 4148 * 2, 2)
        digests[request.path.partition("-15614/")[2]] = hashlib.sha256(pixels).hexdigest()
        return web.Response(status=201)

    runner, digests = web.ServerRunner(web.Server(hash_frame)), {}
    await runner.setup()
    fakes.push_async_callback(runner.cleanup)
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    store = SimpleNamespace(url=f"http://127.0.0.1:{runner.addresses[0][1]}")
    coordinator, farm = await fakes.node(accept), SimpleNamespace(file=tmp_path / "cluster.json")
    farm.file.write_text(json.dumps({"endpoints": [coordinator.url], "token": "any"}))

    flags = dectris.address, "--flat-value", 100, "--scans", 1
    bridge = await asyncio.to_thread(bridges.connect, farm, "dectris", *flags)
    send(dectris, [(shared / f"data/stream2/{name}.cbor").read_bytes() for name in ("start", "image", "end")])
    await asyncio.to_thread(bridge.exits, 0)
    assert digests == {"projections/0": RECORDED_SHA256}
    settings = json.loads(list(coordinator.bodies.values())[-1])
    assert [settings[key] for key in ("rows", "columns", "dtype", "pixel_size_um")] == [4362, 4148, "uint16", 75]


def test_consecutive_scans_in_every_codec_and_type_give_the_reference_slices(farm, bridges, dectris):
    bridge = bridges.connect(farm, "dectris", dectris.address, "--center", CENTER, "--prefix", "rock", "--scans", 4)
    scans = [new_scan(), new_scan(dtype="uint32", angles=20), new_scan(dtype="uint8", columns=25), new_scan(flats=5)]
    for number, (scan, codec) in enumerate(zip(scans, ["", "bslz4", "lz4", "bslz4"], strict=True)):
        send(dectris, messages(scan, 3 * number, codec))
    bridge.exits(0)
    bridge.name(*scans)
    for scan in scans:
        farm.check(scan)
    assert scans[1].name.startswith(f"{bridges.group}/rock-20") and scans[1].name.endswith("-5")
    assert not bridges.held_files()


def test_unmarked_series_with_flats_at_both_ends_and_a_second_channel(farm, bridges, dectris):
    flags = "--order", "flats,darks,projections,flats", "--channel", "high", "--center", CENTER, "--scans", 1
    bridge, scan = (
        bridges.connect(farm, "dectris", dectris.address, *flags, "--flats", 3, "--darks", 2),
        new_scan(flats=6),
    )
    parts = [scan.frames["flats"][:3], scan.frames["darks"], scan.frames["projections"], scan.frames["flats"][3:]]
    for series_id, frames in enumerate(parts):
        start, *_, end = series(series_id, frames, step=15.0 * (series_id == 2))
        channels = [{"low": stream2_array(frame // 2), "high": stream2_array(frame)} for frame in frames]
        images = [stream2_message("image", series_id, image_id=i, data=data) for i, data in enumerate(channels)]
        send(dectris, [start, *images, end])
    bridge.exits(0)
    bridge.name(scan)
    farm.check(scan)


def test_later_scans_reuse_the_flats_darks_and_searched_centre_of_the_first(farm, bridges, dectris):
    flags = [word for what in ("center", "flats", "darks") for word in (f"--{what}-from", "previous")]
    bridge, first, second = bridges.connect(farm, "dectris", dectris.address, *flags), new_scan(), new_scan()
    send(dectris, messages(first))
    bridge.name(first)
    farm.wait(first)
    first.settings["center"] = second.settings["center"] = farm.status(first)["center"]
    second.frames |= {kind: first.frames[kind] for kind in ("darks", "flats")}
    send(dectris, projections(second, 4))
    bridge.name(first, second)
    farm.check(first)
    farm.check(second)
    bridge.stops(0, signal.SIGINT)


def test_lost_and_damaged_frames_are_reported_by_index_and_the_rest_keep_their_angles(start_farm, bridges, dectris):
    farm, scan, sound = start_farm(stall_after_s=1), new_scan(), new_scan()
    bridge = bridges.connect(farm, "dectris", dectris.address, "--center", CENTER, "--scans", 2)
    stream = messages(scan, codec="bslz4")
    first = len(stream) - 13
    block = (480).to_bytes(8) + (8192).to_bytes(4)  # The block's length follows. Its pixels have no checksum.
    stream[first + 7] = stream[first + 7].replace(block + b"\x00", block + b"\x01")
    stream[first + 4] = stream[first + 4][:-100]
    stream[first + 5] = b'{"htype": "dimage-1.0"}'
    del stream[first], stream[-2:]  # The first and last projections, and the end.
    send(dectris, stream + messages(sound, 4))
    bridge.exits(3)
    bridge.name(scan, sound)
    assert "never came: projections 0, 4-5, 11." in bridge.log and "came damaged: projections 7." in bridge.log
    assert f"slicefarm rerun {scan.name} " in bridge.log and "--incomplete" in bridge.log
    farm.check(sound)
    farm.wait(scan, "stalled")
    assert farm.status(scan)["missing_frames"] == {"projections": [0, 4, 5, 7, 11]}
    for index in (1, 6, 10):
        saved = farm.get(f"{scan_path(scan.name)}/projections/{index}").content
        assert saved == scan.frames["projections"][index].tobytes()
    scan.name, kept = rerun_as_told(bridge, farm, scan), [1, 2, 3, 6, 8, 9, 10]
    scan.frames["projections"] = scan.frames["projections"][kept]
    scan.settings["angles_deg"] = [START_DEG + 15 * index for index in kept]
    farm.check(scan)


def test_an_outage_in_mid_scan_spills_to_disk_and_loses_nothing(start_farm, bridges, dectris):
    farm, scans = start_farm(), [new_scan(rows=64, columns=128, angles=200) for _ in range(2)]
    bridge = bridges.connect(farm, "dectris", dectris.address, "--center", CENTER, "--memory-mb", 1, "--scans", 2)
    stream = messages(scans[0]) + messages(scans[1], 4)
    send(dectris, stream[:60])
    bridge.name(scans[0])
    for node in (nodes := [name for name in farm.nodes if not name.startswith("worker")]):
        farm.kill(node)
    send(dectris, stream[60:])
    eventually(lambda: len(bridges.held_files()) > 300)  # A megabyte is 60 frames.
    for node in nodes:
        farm.restart(node)
    bridge.exits(0)
    bridge.name(*scans)
    for scan in scans:
        farm.check(scan)
    assert not bridges.held_files()


def test_a_stopped_or_killed_bridge_keeps_what_it_holds_for_the_next(start_farm, bridges, dectris):
    farm, scans = start_farm(workers=1), [new_scan() for _ in range(3)]
    flags = farm, "dectris", dectris.address, "--center", CENTER, "--drain-s", 0.2
    stream = messages(scans[0]) + messages(scans[1], 4) + messages(scans[2], 7)
    stores = [name for name in farm.nodes if name.startswith("store")]

    bridge = bridges.connect(*flags)
    send(dectris, stream[:12])
    bridge.name(scans[0])
    eventually(lambda: saved_frames(farm, scans[0]) == 7 and bridges.has_let_go())
    for store in stores:
        farm.kill(store)
    send(dectris, stream[12:36])  # Up to the middle of the second scan's projections.
    bridge.stops(4)
    assert "had not come when the bridge stopped: projections 5-11" in bridge.log

    bridge = bridges.connect(*flags)
    send(dectris, stream[36:])
    eventually(lambda: len(bridges.held_files()) == 3 * 16 - 7)
    bridge.stops(-signal.SIGKILL, signal.SIGKILL)

    for store in stores:
        farm.restart(store)
    bridge = bridges.start(farm, "deliver", "--center", CENTER)
    bridge.exits(0)
    bridge.name(*scans[1:])
    for scan in scans:
        farm.check(scan)


def test_a_refusal_for_lack_of_room_is_waited_out(start_farm, bridges, dectris):
    farm, scan = start_farm(workers=1), new_scan()
    bridge = bridges.connect(farm, "dectris", dectris.address, "--center", CENTER, "--scans", 1)
    farm.kill("worker-0")
    eventually(lambda: not any(worker["healthy"] for worker in farm.workers().values()))
    send(dectris, messages(scan))
    bridge.says("Holding 16 frames, and still trying. No worker")
    farm.restart("worker-0")
    bridge.exits(0)
    bridge.name(scan)
    farm.check(scan)


def test_frames_that_neither_memory_nor_disk_can_hold_are_reported(start_farm, bridges, dectris):
    def limit_files():
        resource.setrlimit(resource.RLIMIT_FSIZE, (30_000, 30_000))

    farm, scan = start_farm(stall_after_s=1), new_scan(rows=128, columns=256, angles=30)
    flags = "--center", CENTER, "--memory-mb", 1, "--scans", 1
    bridge = bridges.connect(farm, "dectris", dectris.address, *flags, preexec_fn=limit_files)
    farm.signal("coordinator-0", signal.SIGSTOP)
    send(dectris, messages(scan))
    bridge.says("Holding 15 frames")
    farm.signal("coordinator-0", signal.SIGCONT)
    bridge.exits(3)
    bridge.name(scan)
    assert "could not be held: projections 11-29." in bridge.log
    farm.wait(scan, "stalled")
    assert farm.status(scan)["missing_frames"] == {"projections": list(range(11, 30))}


def test_a_scan_without_flats_is_kept_until_some_are_named(farm, bridges, dectris):
    bridge = bridges.connect(farm, "dectris", dectris.address, "--center", CENTER, "--scans", 2)
    lender, bare = new_scan(), new_scan(darks=0)
    bare.frames["flats"] = lender.frames["flats"]
    send(dectris, projections(bare, 1) + messages(lender, 2))
    bridge.exits(4)
    assert "It has no flats. Give --flats-from or --flat-value." in bridge.log
    bridge.name(lender)
    bridge = bridges.start(farm, "deliver", "--center-from", lender.name, "--flats-from", lender.name)
    bridge.exits(0)
    bridge.name(bare)
    farm.check(bare)


def test_a_cancelled_scan_is_let_go_and_the_next_is_unharmed(farm, bridges, dectris):
    bridge = bridges.connect(farm, "dectris", dectris.address, "--center", CENTER, "--scans", 2)
    unwanted, scan = new_scan(), new_scan()
    send(dectris, messages(unwanted)[:12])
    bridge.name(unwanted)
    farm.ask("POST", f"{scan_path(unwanted.name)}/cancel")
    send(dectris, messages(unwanted)[12:] + messages(scan, 4))
    bridge.exits(3)
    bridge.name(unwanted, scan)
    farm.check(scan)
    assert "remaining frames were dropped" in bridge.log and not bridges.held_files()


def test_images_whose_start_was_missed_are_set_aside_as_tiffs(farm, bridges, dectris):
    bridge, scan = bridges.connect(farm, "dectris", dectris.address), new_scan()
    send(dectris, projections(scan, 1, "bslz4")[4:])
    bridge.says("frames 3-11 are in no scan, since the start of their series never came")
    bridge.stops(3)
    files = sorted(bridges.spool.glob("aside/*/*.tiff"))
    assert np.array_equal([tifffile.imread(file) for file in files], scan.frames["projections"][3:])


def test_a_peer_that_announces_a_terabyte_is_dropped_and_asked_again(farm, bridges):
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(60)
        bridge = bridges.start(farm, "dectris", f"127.0.0.1:{server.getsockname()[1]}")
        with server.accept()[0] as peer:
            peer.sendall(HANDSHAKE)
            bridge.says("Connected to")
            peer.sendall(b"\x02" + (1 << 40).to_bytes(8))
            server.accept()[0].close()
    bridge.stops(3)
    assert "announced a message of over 1 GiB" in bridge.log


def test_the_pin_scan_is_centred_and_gives_the_bytes_of_the_engine(shared, farm, bridges, dectris):
    with h5py.File(shared / "data/pin/pin.nx") as file:
        frames = file["entry0000/instrument/detector/data"][:]
    angles = "--rotation-start", -88, "--rotation-step", 2
    bridge = bridges.connect(farm, "dectris", dectris.address, *angles, "--scans", 1)
    for series_id, (marker, some) in enumerate({"dark": frames[:1], "flat": frames[1:2], None: frames[2:]}.items()):
        send(dectris, series(series_id, some, marker, "bslz4"))
    bridge.exits(0)
    settings = {"rows": 135, "columns": 160, "flats": 1, "darks": 1, "angles_deg": list(range(-88, 94, 2))}
    scan = Scan("", settings, {"darks": frames[:1], "flats": frames[1:2], "projections": frames[2:]})
    bridge.name(scan)
    farm.wait(scan)
    settings["center"] = farm.status(scan)["center"]
    assert 85.25 <= settings["center"] <= 86.1
    farm.check(scan)


def test_after_a_crash_under_load_the_report_names_exactly_what_the_cluster_lacks(start_farm, bridges, dectris):
    farm, scan = start_farm(stall_after_s=1), new_scan(angles=1500, center=None)
    bridge, stream = bridges.connect(farm, "dectris", dectris.address), messages(scan)
    send(dectris, stream[:1000])
    bridge.name(scan)
    eventually(lambda: saved_frames(farm, scan) > 300)
    bridge.stops(-signal.SIGKILL, signal.SIGKILL)

    bridge = bridges.connect(farm, "dectris", dectris.address, "--scans", 1)
    send(dectris, stream[1000:1200] + stream[1201:])
    bridge.exits(3)
    farm.wait(scan, "stalled")
    spans = (span.split("-") for listed in bridge.says(r"projections ([-\d, ]+)\.") for span in listed.split(", "))
    reported = sorted(index for span in spans for index in range(int(span[0]), int(span[-1]) + 1))
    assert farm.status(scan)["missing_frames"] == {"projections": reported}
    scan.name = rerun_as_told(bridge, farm, scan)
    scan.frames["projections"] = np.delete(scan.frames["projections"], reported, axis=0)
    angles_deg = np.delete(scan.settings["angles_deg"], reported).tolist()
    scan.settings |= {"angles_deg": angles_deg, "center": farm.status(scan)["center"]}
    farm.check(scan)


def test_a_stop_keeps_every_image_that_the_detector_has_handed_over(farm, bridges, dectris):
    """It sends without a pause until the bridge is gone, so some image is always on its way."""
    bridge, scan = bridges.connect(farm, "dectris", dectris.address, "--center", CENTER), new_scan(angles=4000)
    stream, sent = messages(scan), 0
    send(dectris, stream[:10])
    bridge.name(scan)
    bridge.process.terminate()
    with contextlib.suppress(zmq.Again):
        for sent, message in enumerate(stream[10:]):  # noqa: B007
            time.sleep(0.04)
            dectris.socket.send(message, zmq.NOBLOCK)
    bridge.exits(4)
    eventually(lambda: saved_frames(farm, scan) + len(bridges.held_files()) == 5 + sent)


def test_unmarked_flats_that_are_taken_again_and_invalid_images_take_no_wrong_slot(farm, bridges, dectris):
    flags = "--order", "darks,flats,projections", "--darks", 2, "--flats", 3, "--retakes"
    bridge = bridges.connect(farm, "dectris", dectris.address, *flags, "--center", CENTER, "--scans", 1)
    scan, other = new_scan(flats=3), new_scan(flats=3)
    for series_id, frames in enumerate([scan.frames["darks"], other.frames["flats"], scan.frames["flats"]]):
        send(dectris, series(series_id, frames, codec="bslz4"))
    send(dectris, series(3, other.frames["projections"], {"image_key": 3}, step=15.0) + projections(scan, 4))
    bridge.exits(0)
    bridge.name(scan)
    farm.check(scan)
    assert "32 frames: " in bridge.log and "15 set aside" in bridge.log


def test_a_damaged_leading_flat_is_left_out_and_the_closing_ones_move_up(farm, bridges, dectris):
    flags = "--order", "darks,flats,projections,flats", "--flats", 2, "--center", CENTER, "--scans", 1
    bridge, scan = bridges.connect(farm, "dectris", dectris.address, *flags), new_scan(flats=3)
    flats = series(2, scan.frames["flats"][[2, 0]], "flat", "bslz4")
    block = (480).to_bytes(8) + (8192).to_bytes(4)
    flats[1] = flats[1].replace(block + b"\x00", block + b"\x01")
    send(dectris, series(1, scan.frames["darks"], "dark") + flats + projections(scan, 3))
    bridge.name(scan)
    send(dectris, series(4, scan.frames["flats"][1:], "flat"))
    bridge.exits(3)
    assert "All 17 frames are saved" in bridge.log
    farm.check(scan)
    assert any("1 came damaged" in warning for warning in farm.status(scan)["warnings"])


def test_a_stop_waits_for_an_image_that_is_on_the_wire(farm, bridges):
    """The detector goes on with that image for longer than the bridge waits for silence, or for it to hang up."""
    start, image, *_ = series(1, new_scan(rows=64, columns=512).frames["flats"], "flat")
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(60)
        bridge = bridges.start(farm, "dectris", f"127.0.0.1:{server.getsockname()[1]}", "--drain-s", 60)
        with server.accept()[0] as peer:
            peer.sendall(HANDSHAKE)
            bridge.says("Connected to")
            stream = b"".join(b"\x02" + len(message).to_bytes(8) + message for message in (start, image))
            peer.sendall(stream[:-300])
            bridge.process.terminate()
            for byte in stream[-300:]:
                time.sleep(0.01)
                peer.sendall(bytes([byte]))
            bridge.exits(4)
    assert len(bridges.held_files()) == 1
