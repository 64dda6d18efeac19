"""The project's own parsers, as functions of bytes that raise only for a bug, with sound inputs to start from.

Where a checksum would stop all damage at the door, a target also seals the damaged bytes anew.
A guided fuzzer also learns checksums from the comparisons, so no target assumes that it cannot forge one.
"""

import asyncio
import contextlib
import dataclasses
import functools
import struct
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.live_detectors import area_detector_bytes, hdf5_chunk, stream2_array, stream2_message
from slicefarm.access import tokens
from slicefarm.blobs import format as blob_format
from slicefarm.blobs.bands import pack_frame, read_band
from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.protocol import Link
from slicefarm.bridges.assembly import Assembly, Frame, Geometry
from slicefarm.bridges.dectris.memory import Memory, SeriesOptions
from slicefarm.bridges.dectris.messages import Image, Start, decode
from slicefarm.bridges.dectris.series import Sorter
from slicefarm.bridges.pixels import Packed, Shape, UnusableError
from slicefarm.bridges.pva.marks import Marking
from slicefarm.bridges.pva.numbering import Shot
from slicefarm.bridges.pva.plan import plan_from
from slicefarm.bridges.pva.sequence import Sequencer
from slicefarm.bridges.spool import State, open_spool
from slicefarm.client.access import load_access
from slicefarm.engine import RunningSum, Threads
from slicefarm.ledger import checksums, files
from slicefarm.model.config import load_config
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Rerun
from slicefarm.model.scan import FRAME_KINDS, PIXEL_BYTES, ScanSettings
from slicefarm.net.server import BODY, read_json
from slicefarm.sources.files.angle_text import parse_angles
from tests.bands import cut_band
from tests.model.test_config import ONE_MACHINE

TARGETS = {}
"""By name: the function and its seeds."""

PIXELS = np.random.default_rng(0).poisson(30, (9, 21)).astype(np.uint16)
SHAPE = Shape(9, 21, "uint16")
CREDENTIALS = Credentials("0" * 32)


def target(*seeds):
    def register(function):
        TARGETS[function.__name__] = function, [seed.encode() if isinstance(seed, str) else seed for seed in seeds]
        return function

    return register


@contextlib.contextmanager
def file_of(data, name="file"):
    with tempfile.TemporaryDirectory() as folder:
        (path := Path(folder, name)).write_bytes(data)
        yield path


BLOBS = {name: blob_format.pack_blocks(name, PIXELS.tobytes(), 100, 2) for name in ("flats.0.a", "flats.1.b")}


@target(b"".join(BLOBS.values()))
def batch(data):
    with contextlib.suppress(blob_format.DamagedError):
        assert b"".join(BlobBatch.checked(",".join(BLOBS), data).blobs.values()) == data


@target(BLOBS["flats.0.a"])
def blob_with_a_resealed_index(data):
    name, end = "flats.0.a", 16 + 4 * int.from_bytes(data[4:8], "little")
    read_at = blob_format.in_memory(data[:end] + blob_format._checksum(name, -1, data[:end]) + data[end + 8 :])
    with contextlib.suppress(blob_format.DamagedError):
        assert PIXELS.tobytes().startswith(
            b"".join(blob_format.unpack(name, read_at, blob_format.verify(name, read_at)))
        )


FRAME = bytes(pack_frame("flats.0.a", np.arange(120, dtype="<u2").tobytes(), (40, 2)))


@target(FRAME)
def frame_with_a_resealed_index(data):
    name, end = "flats.0.a", 16 + 4 * int.from_bytes(data[4:8], "little")
    read_at = blob_format.in_memory(data[:end] + blob_format._checksum(name, -1, data[:end]) + data[end + 8 :])
    with contextlib.suppress(blob_format.DamagedError):
        assert read_band(name, read_at, (40, 2), range(1, 3)) in (None, cut_band(memoryview(FRAME), range(1, 3)))


@target(b"\0\0{name}", "\0\0größe/..%2F")
def link(data):
    """A link is parsed only once its signature is checked, so what is signed must come back."""
    text = data[2:].decode(errors="replace")
    made = Link("ab", "slices.0.cd", [text], {text: text}, int.from_bytes(data[:2]) or None)
    _, _, signed, signature = made.path(CREDENTIALS.links).split("/")
    assert Link.from_text(signed) == made and signature == CREDENTIALS.links.sign(signed)


TOKEN = tokens.seal(CREDENTIALS, tokens.Holder("größe", "t1", "5a"))


@target(TOKEN)
def token(data):
    text = data.decode(errors="surrogateescape")  # As aiohttp decodes a header.
    assert tokens.unseal(CREDENTIALS, text) == (("größe", "t1", "5a") if text == TOKEN else None)
    assert tokens.unseal(CREDENTIALS, text, "link a") is None


@target(
    "0\n1.5\n3\n", "n;angle (deg)\n1;0,5\n2;1,5\n", "[0. 1e1 -2]", "0\n1\n2,x\n',", '# a\n"x","theta"\n7,0.1\n7,0.2\n'
)
def angle_list(data):
    with contextlib.suppress(Problem):
        assert parse_angles(data.decode(errors="replace"), "a.txt").values.ndim == 1


MARK = checksums.seal(b"file", msgspec.msgpack.encode({"store": 7}))


@target(MARK)
def ledger_file(data):
    with file_of(data) as path, contextlib.suppress(checksums.DamagedError):
        with contextlib.suppress(msgspec.DecodeError, UnicodeError):
            files.read_file(path, dict[str, int])
        assert data == checksums.seal(b"file", data[8:])


def _spool_state():
    state = State()
    state.assembly.begin("a", "camera", SHAPE, Geometry(angles_deg=(0.0, 1.0)), {})
    state.assembly.place("projections", 0, Frame(1, 0, SHAPE))
    return msgspec.msgpack.encode(state)


@target(_spool_state())
def resealed_spool(data):
    sealed = checksums.seal(b"state", data)
    with file_of(sealed, "state") as path, contextlib.suppress(Problem), open_spool(path.parent, 10**6) as spool:
        spool.sort_out_strays()


@target(ONE_MACHINE, ONE_MACHINE + 'tls = true\nrelays = {"https://127.0.0.1:7002" = "https://[::1]:9"}\n[workers]\n')
def configuration(data):
    with file_of(data) as path, contextlib.suppress(Problem):
        config = load_config(path)
        assert all(config.url(node, "nodes") and config.aliases(node) is not None for node in config.nodes)


@target('{"endpoints": ["http://127.0.0.1:1"], "token": "a", "nodes": [[{}]]}')
def cluster_file(data):
    with file_of(data) as path, contextlib.suppress(Problem):
        load_access(path)


@target(
    '{"rows": 2, "columns": 8, "angles_deg": [0, 90], "center": 3.5, "flats": 1, "fps": 10, "notes": ["a"]}',
    '{"row_range": [0, 2], "sweep": {"row": 0, "centers": [1.5]}, "filter": "hann"}',
)
def request_body(data):
    for kind in (ScanSettings, Rerun):
        with contextlib.suppress(Problem):
            asyncio.run(read_json({BODY: bytearray(data)}, kind))


CODECS = ["zlib", "blosc", "lz4", "lz4hdf5", "bslz4", "bslz4hdf5"]


@target(*(bytes([n]) + area_detector_bytes(PIXELS, CODECS[n]) for n in range(5)), b"\5" + hdf5_chunk(PIXELS, "bslz4"))
def packed_pixels(data):
    with contextlib.suppress(UnusableError):
        assert Packed(SHAPE, CODECS[sum(data[:1]) % 6], memoryview(data[1:])).unpack().shape == PIXELS.shape


def _series(codec, **marked):
    axes, data = {"omega": {"start": 0.0, "increment": 1.0}}, {"a": stream2_array(PIXELS[:2], codec)}
    images = (stream2_message("image", 1, image_id=index, data=data, **marked) for index in range(2))
    start = stream2_message("start", 1, number_of_images=2, goniometer=axes)
    return b"NEXT".join([start, *images, stream2_message("end", 1)])


@target(_series(""), _series("lz4", user_data='{"kind": "flat"}') + b"NEXT" + _series("bslz4"))
def stream_v2(data):
    order = ("flats", "projections", "flats")[: len(data) % 2 * 3]
    sorter, serials = Sorter(assembly := Assembly(), SeriesOptions(order=order, counts={"flats": 1}), Memory()), []
    for encoded in data.split(b"NEXT"):
        with contextlib.suppress(UnusableError):
            match decode(encoded, None):
                case Start() as start, _:
                    sorter.started(start, "now")
                case Image() as image, pixels:
                    serials.append(len(serials))
                    sorter.image(image, Frame(serials[-1], image.image_id, pixels.shape), "now")
                case end, _:
                    sorter.ended(end)
    sorter.fell_silent(connected=False)
    assert _fates(assembly, sorter.held()) == serials


def _fates(assembly, held=()):
    """Each frame must be placed, set aside, dropped or held, and only one of these."""
    placed = (serial for scan in assembly.scans for *_, serial in scan.unsaved())
    return sorted([*placed, *assembly.dropped, *(frame.serial for frame in (*assembly.aside, *held))])


@target(bytes([0b1010, 0, 0, 1, 0, 1, 0, 2, 0, 2, 0, 2, 0, 1, 0, 1, 0, 0, 0]))
def pva_story(data):
    """The modes, then two bytes a frame: its marks and what tomoscan says, and what becomes of id and clock."""
    settings = sum(data[:1])
    flats, darks = (["Start", "End", "Both", "None"][settings >> shift & 3] for shift in (0, 2))
    counts = {"NumAngles": 3, "RotationStep": 60, "NumDarkFields": 1, "NumFlatFields": 2}
    sequencer = Sequencer(assembly := Assembly(), "camera", pause_s=2 if settings & 16 else None)
    story, number, time_s, run = list(zip(data[1::2], data[2::2], strict=False)), 0, 0.0, 0
    for serial, (said, moved) in enumerate(story):
        number = [number + 1, number + 2, number + 5, 0, 1, number + 1, number, number - 3][moved & 7]
        time_s, run = time_s + (40 if moved & 8 else 0.1), run + (said >> 4 & 1)
        plan = plan_from(counts | {"FlatFieldMode": flats, "DarkFieldMode": darks})
        plan = dataclasses.replace(plan, has_runs=True, run=run, is_idle=bool(said & 32)) if settings & 32 else plan
        if moved >> 5 == 1:
            sequencer.heard_nothing_for(40)
        elif moved >> 5 == 2:
            sequencer.gave_up_waiting()
        count = said >> 6 if settings & 64 else None
        attributes = {"FrameType": said & 3, "ImageMode": [1, 0, 2, None][said >> 2 & 3], "NumImagesCounter": count}
        marks, frame = Marking(has_live_view=not settings & 128).read(attributes), Frame(serial, number, SHAPE)
        sequencer.take(Shot(frame=frame, marks=marks, plan=plan, stamp_s=time_s, reconnected=bool(moved & 16)))
    sequencer.stop()
    assert _fates(assembly) == list(range(len(story)))


_GEOMETRY = struct.Struct("<4B3d")
_threads = functools.cache(lambda: Threads(2))


@target(_GEOMETRY.pack(20, 100, 1, 0, 0, 60, 120) + PIXELS.tobytes())
def native_engine(data):
    """Any width, centre, angles and pixels, through every stage of the C module."""
    width, place, kind, rings, *angles_deg = _GEOMETRY.unpack(data[: _GEOMETRY.size].ljust(_GEOMETRY.size, b"\0"))
    dtype, columns = list(PIXEL_BYTES)[kind % 4], 2 + width
    counts = np.resize(np.frombuffer(data[_GEOMETRY.size :], np.uint8), 5 * columns * PIXEL_BYTES[dtype])
    with contextlib.suppress(Problem):
        settings = ScanSettings(
            rows=1,
            columns=columns,
            angles_deg=tuple(angles_deg),
            center=place / 255 * (columns - 1),
            dtype=dtype,
            darks=1,
            flats=1,
            remove_rings=bool(rings & 1),
        )
        running = RunningSum(settings, 1, _threads())
        for name, frames in zip(FRAME_KINDS, np.split(counts.view(dtype).reshape(5, 1, columns), [1, 2]), strict=True):
            running.add(name, frames)
        assert np.isfinite(running.slice(0)).all()
