"""Frames that a detector has packed are saved as their pixels."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from benchmarks.live_detectors import hdf5_chunk
from slicefarm.blobs.bands import pack_frame
from slicefarm.blobs.format import HEADER, index_bytes, pack_index
from slicefarm.blobs.sending import AS_STORED, DIGESTS_HEADER, Frame
from slicefarm.model.records import blob_name, digest_of
from tests.system.farm import problem_code, scan_path
from tests.system.scans import random_scan


def put_packed(farm, scan, kind, index, chunk):
    path = f"{scan_path(scan.name)}/{kind}/{index}"
    return farm.ask("PUT", path, farm.ingest, data=chunk, headers={"Content-Encoding": "bslz4"})


@pytest.mark.parametrize("size", [{}, {"rows": 300, "columns": 251, "angles": 4}], ids=["small", "large"])
def test_packed_frames_are_the_same_frames(farm, size):
    farm.open(scan := random_scan(**size))
    for kind, index in scan.slots:
        pixels = scan.frames[kind][index]
        reply = put_packed(farm, scan, kind, index, hdf5_chunk(pixels, "bslz4"))
        assert (reply.status_code, reply.json()["digest"]) == (201, digest_of(pixels.tobytes()))
    assert farm.put(scan, *scan.slots[0]).status_code == 200
    assert farm.get(f"{scan_path(scan.name)}/{kind}/{index}").content == pixels.tobytes()
    farm.wait(scan)
    assert farm.slice(scan.name, 1).tobytes() == scan.reference[1].tobytes()


def test_packed_frames_that_come_at_once_keep_their_own_pixels_and_angles(farm):
    farm.open(scan := random_scan(angles=60, measured_angles=True))
    frames, path = scan.frames["projections"], f"{scan_path(scan.name)}/projections"

    def put(index):
        headers = {"Content-Encoding": "bslz4", "Slicefarm-Angles": str(3.01 * index)}
        chunk = hdf5_chunk(frames[index] >> index % 8, "bslz4")[: -1 if index == 40 else None]
        return farm.ask("PUT", f"{path}/{index}", farm.ingest, data=chunk, headers=headers)

    with ThreadPoolExecutor(8) as senders:
        replies = dict(enumerate(senders.map(put, range(60))))
    assert problem_code(replies.pop(40), 422) == "invalid"
    for index, reply in replies.items():
        saved, pixels = farm.get(f"{path}/{index}"), (frames[index] >> index % 8).tobytes()
        assert reply.json() == {"digest": digest_of(pixels)} and saved.content == pixels
        assert float(saved.headers["Slicefarm-Angles"]) == 3.01 * index
    farm.ask("DELETE", scan_path(scan.name))


def test_a_body_that_is_not_one_packed_frame_is_refused_and_spoils_nothing(farm):
    farm.open(scan := random_scan())
    pixels = scan.frames["projections"][0]
    chunk = hdf5_chunk(pixels, "bslz4")
    taller = hdf5_chunk(np.vstack([pixels, pixels[:1]]), "bslz4")
    for body in (b"", chunk[:12], chunk[:-1], taller, chunk[:12] + taller[12:], pixels.tobytes()):
        reply = put_packed(farm, scan, "projections", 0, body)
        assert problem_code(reply, 422) == "invalid"
    farm.send(scan, scan.slots)
    farm.check(scan)


@pytest.mark.parametrize("packed", [False, True])
def test_several_frames_share_a_request(farm, packed):
    farm.open(scan := random_scan())
    frames = scan.frames["projections"]

    def put(indexes, sources, sizes=None):
        bodies = [hdf5_chunk(frames[n], "bslz4") if packed else frames[n].tobytes() for n in sources]
        headers = {"Content-Encoding": "bslz4", "Slicefarm-Sizes": sizes or ",".join(str(len(b)) for b in bodies)}
        path = f"{scan_path(scan.name)}/projections/{indexes}"
        return farm.ask("PUT", path, farm.ingest, data=b"".join(bodies), headers=headers if packed else {})

    reply = put("5,2,9", [5, 2, 9])
    assert (reply.status_code, reply.json()) == (201, {"digests": [digest_of(frames[n].tobytes()) for n in (5, 2, 9)]})
    assert [put("2,5", [2, 5]).status_code, put("2,3,3", [2, 3, 3]).status_code] == [200, 201]
    assert "projections/5" in put("4,5", [4, 6]).json()["detail"]
    assert problem_code(put("6,6", [6, 7]), 409) == "conflict"
    refused = [("0,1", [0]), ("0,1", [0, 1, 2]), ("0,", [0, 1]), ("0,99999", [0, 1]), (",".join("0" * 65), [0] * 65)]
    for arguments in refused + [("0,1", [0, 1], sizes) for sizes in ("1,x", "-1,5", "9,9") if packed]:
        assert problem_code(put(*arguments), 422) == "invalid"
    farm.send(scan, scan.slots)
    farm.check(scan)


def put_as_stored(farm, scan, frames):
    path = f"{scan_path(scan.name)}/projections/{','.join(frame.slot.partition('/')[2] for frame in frames)}"
    headers = {
        "Content-Encoding": AS_STORED,
        DIGESTS_HEADER: ",".join(frame.digest for frame in frames),
        "Slicefarm-Sizes": ",".join(str(len(frame.blob)) for frame in frames),
    }
    return farm.ask("PUT", path, farm.ingest, data=b"".join(frame.blob for frame in frames), headers=headers)


@pytest.mark.parametrize("size", [{}, {"rows": 700, "columns": 251, "angles": 4, "dtype": "float32"}])
def test_a_store_believes_nothing_of_a_frame_that_its_sender_packed(farm, size):
    farm.open(scan := random_scan(**size))
    pixels, other = scan.frames["projections"][:2]
    rows, shape = len(pixels), (pixels.shape[1], pixels.itemsize)
    sound, second = Frame.of("projections/0", pixels.data, shape), Frame.of("projections/1", other.data, shape)
    name, blob, first = blob_name(sound.slot, sound.digest), bytes(sound.blob), index_bytes(rows)
    ends = np.frombuffer(blob, "<u4", rows, HEADER.size) + (np.arange(rows) == 3).astype("<u4")
    unsound = [
        pack_frame(name, other.data, shape),  # Every checksum holds, and only the digest is untrue.
        pack_index(name, blob[:4], pixels.nbytes, ends.tobytes()) + blob[first:],
        pack_frame(name, pixels.data, (2 * shape[0], shape[1])),
        Frame.of("projections/2", pixels.data, shape).blob,
        blob[:-1] + bytes([blob[-1] ^ 1]),
        *(blob[:-1], blob + b"\0", blob[:first], blob[:20], pixels.tobytes()),
    ]
    for frame in [*(sound._replace(blob=each) for each in unsound), sound._replace(digest="")]:
        for frames in ([frame], [second, frame]):
            assert problem_code(put_as_stored(farm, scan, frames), 422) == "invalid"
    reply = put_as_stored(farm, scan, [second, sound])
    assert (reply.status_code, reply.json()["digests"]) == (201, [digest_of(other.data), digest_of(pixels.data)])
    assert farm.put(scan, "projections", 0).status_code == 200
    assert farm.get(f"{scan_path(scan.name)}/projections/0").content == pixels.tobytes()
    farm.ask("DELETE", scan_path(scan.name))
